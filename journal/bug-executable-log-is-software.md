# Jobs that appended to an executable log never counted

**Found by** an independent tester (a model) of histories. A function that used `subprocess` created `jobs.log` with `os.open`, whose default mode has execute bits.
Workers discarded every attempt, and the campaign was blocked. 8131c54 does not have the bug.

**Cause.** Any executable file that the stage named, in one word or two, was taken for a program, so each append was a change of software.

**Fix** (`environment/programs.py`). Outside `PATH`, a file with a suffix such as `.log`, `.txt` or `.csv` is a program only if it has a `#!` or ELF header.
Otherwise it counts like the same file without execute bits.

**Test.** `test_executable_log_is_software_only_with_a_program_header`.

**Cost.** Such a file that is a shell script without `#!` is no longer watched during a campaign.

**Limit.** An executable log with another suffix, or none, still discards attempts until `unchecked_inputs` lists it. Requiring a header of every file was rejected without a trial,
since a shell runs a script without one, and a missed upgrade gives a wrong release.

**Exemption.** A file under `unchecked_inputs` that has no header and no code suffix is no program where the stage names it by a path, and its text is not parsed
(`test_unchecked_executable_is_software_only_with_a_header`). The cost is that a script without `#!` in such a directory is not watched either.
