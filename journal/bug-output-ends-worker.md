# 3.12: one job's output ended workers

**Found by** independent testers (models) of workers and of the known issues.

**How it showed.** A command's FITS catalog with a structured column, or a 2 GB output under a 1.5 GB limit, ended every worker that ran the job. Their other jobs used attempts too.

**Cause.** The worker's own process reads a command's outputs. It caught only `ValueError` and `OSError`, and loaded any size up to 4 GiB.

**Fix.** Any exception while reading or converting them fails that attempt, and a structured column is refused by name. Before it loads outputs over 16 MiB,
a command's or a function's, the worker compares twice their size with what its machine, cgroup, Slurm allocation and resource limits leave it (`output_memory.py`).
Under a 1.5 GB limit, 610 MB completed and 660 MB failed by name, with no worker's exit.

**Second round.** An independent tester (a model) of that fix saw a 150 MiB CSV catalog take 1,212 MiB in a worker with 900 MiB, because the check used the file's size.
A child, which the kernel kills before the worker, now parses a command's table of over 16 MiB without compression. The worker loads it only if four times its decoded size fits.
The same worker then stayed at 93 MiB and failed the attempt; with 2,000 MiB it completed at 851 MiB. The check also subtracts the anonymous memory of the cgroup's other processes, which was tested only on mock cgroup files.

**Third round.** An independent tester (a model) saw that factor refuse 190 MiB of Parquet with 1% of its rows in the patch, in a worker with 900 MiB.
The worker now loads a table if it fits twice, or once with the 128 bytes per row that locating its rows takes (130 measured; 32 was too low a first guess).
It then counts the rows in the patch, and encodes them if they fit three times. That job completed at 357 MiB. A table of over 16 MiB has its rows located twice.

**Tests.** `tests/worker/test_output_files.py`.

**Cost.** An interpreter start for each large table. Outputs are still held in memory.
