# A new configuration file did not end reuse

**Found by** an independent tester (a model) of workers and observed software.

**How it showed.** After `~/.astropy/config/astropy.cfg` was added, a successor reused results that it changes.

**Cause.** astropy opens the file only if its directory exists. Probes of directories that libraries create on first use were no facts, so that first jobs equal later ones.

**Options.** Recording the directory's absence would make each machine's first job conflict with the later ones. A list of known file names would miss other packages'.

**Fix.** An absent such directory gives the fact that no file is under it. My first version stopped there, and the structural test showed that a release could still mix both states.
A job that reads a configuration file now records the opposite fact.

**Cost.** On a new account, first jobs are not reused once any file appears in a directory that they found absent.

**Test.** The job `library` in `tests/software/test_changed_inputs.py`.
