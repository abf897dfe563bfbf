# 3.12: one job's output ended workers

**Found by** independent testers (models) of workers and of the known issues.

**How it showed.** A command's FITS catalog with a structured column, or a 2 GB output under a 1.5 GB limit, ended every worker that ran the job. Their other jobs used attempts too.

**Cause.** The worker's own process reads a command's outputs. It caught only `ValueError` and `OSError`, and loaded any size up to 4 GiB.

**Fix.** Any exception while reading or converting them fails that attempt, and a structured column is refused by name. Before it loads outputs over 16 MiB,
a command's or a function's, the worker compares twice their size with what its machine, cgroup, Slurm allocation and resource limits leave it (`output_memory.py`).
Under a 1.5 GB limit, 610 MB completed and 660 MB failed by name, with no worker's exit.

**Not covered.** The check ignores the memory of other processes in the cgroup, and the size of a catalog after decompression.

**Tests.** `tests/worker/test_output_files.py`.

**Cost.** None measured. Outputs are still held in memory.
