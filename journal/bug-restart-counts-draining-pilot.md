# A restarted `pilots slurm` counted a draining pilot as active

**Found by** an independent tester (a model) of clients, from reading; a test with stubs of Slurm's commands showed it. After `--count 0` and then `--count 1`, no pilot was submitted until the draining one ended.

**Cause.** Only the process that sent the signal knew of it, and `squeue` does not show it.

**Fix.** A file under `--log-directory` marks each stopped pilot until `squeue` omits it. Slurm's comment field was rejected, because sites use it for accounting.

**Test.** `test_restarted_command_replaces_a_pilot_that_an_earlier_one_drains`.

**Cost.** One hidden directory. With another or an unwritable log directory, the replacement is still late.
