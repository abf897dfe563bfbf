# 2.21 and 3.18: stale state in workers and front ends

Found by independent testers (models) of workers and of the fleet.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| A worker never reread `allowed_pipelines` | It copied the list at its start | It uses the reloaded cluster file. A tester (a model) of the fix found that a removal was ignored, so a loaded pipeline is checked too | `tests/worker/test_versions.py` |
| Preemption used an attempt | The drain was reported only with the next heartbeat | It is polled at once | `tests/worker/test_versions.py` |
| A process pool's input copies accumulated | Each process made a directory that the job did not know | The job names the directory before its first use | `tests/pipeline/test_input_copies.py` |
| Front ends kept departed workers | Only a refusal deletes a record, and a move sent none | The leader refuses the old poll at the old front end | `tests/registry/test_dispatch.py` |

**Cost.** One more reply for each move.

**A killed worker kept its jobs for minutes.** A front end saw a closed connection only through a cancelled call, and a worker has none open just after a lease.
The connection now reports the peer's close itself (`tests/net/test_disconnection.py`). An eviction by the front end, the close of an earlier connection,
and that of a worker that is already late do not count. It costs one callback for each connection, and no message.

**Partly fixed: a killed supervisor leaves programs running**. No process remains to kill them, so the supervisor now holds a pipe
whose closing makes the kernel send SIGKILL to the job's process group (`tests/worker/test_isolation.py`). It costs two descriptors.
The supervisor also scans its descendants for other groups, as from `timeout` or `setsid`, and holds a pipe for each. The interval grows from 10 ms to 1 s.
A group that starts after the last scan still survives (`tests/known_bugs/test_process_groups.py`); reaching it needs a cgroup or a PID namespace, which a worker may lack the rights to create.
