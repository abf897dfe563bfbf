# A container hid what its job read

**Found by** two independent testers (models), of observed software and of pipelines and containers.

**How it showed.** A successor reused every result after a correction of a bound flat field, script, module or program, and after a new file in a bound directory.
A job that removed its own temporary file in a container was discarded for ever.

**Cause.** A second code path. In a container, the tracer recorded only a successful `open`, only if the worker had that file at the same path, and it suppressed errors.

**Options.** An opaque record would end reuse for every container. Translating each path lets the ordinary rules apply, and the second path is deleted.

**Fix.** The tracer resolves a path as the container does, records the symbolic links on the way, and maps it through both mount tables. A filesystem that the worker lacks is the image.

**Wrong on the way.** The first version called `stat` under `/proc/PID/root`, and passed all tests with `unshare` and `bwrap`. With unprivileged Apptainer and a SIF image, it gave an opaque record in one run
and deadlocked in the next: `squashfuse` is a tracee, and was stopped while the tracer waited for its answer. The tracer now identifies mounts through `fdinfo`, and never looks into such an image.
Fifteen runs with Apptainer's SIF and three with its sandbox then had no opaque fact or conflict, and showed each of four changes.

**Cost.** One `lstat` for each component of a path in a container. Python there gets the import hook only if the container mounts skyledger; otherwise whole listings are facts.
A symbolic link in a FUSE or overlay image cannot be read. A file that a job opens through one makes the record opaque, but a mere probe through it stays unrecorded.

**Tests.** `tests/software/test_changed_inputs.py` and `test_tracer_never_waits_for_a_containers_filesystem`.
