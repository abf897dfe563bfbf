# Idle connections made every registry node exit (2.2)

**Found by** an independent tester (a model), among the known limits of security.

**Symptom.** With a limit of 1,024 descriptors, 1,100 connections that sent nothing ended all three nodes of a site with `EMFILE`.

**Causes.** Only workers' queued handshakes had a bound. Silent sockets, probes, sockets on their way to the event loop and unfinished
handshakes had only timeouts. And Raft's storage took `EMFILE` for a fatal I/O error, or for a failed fsync if it came from opening a directory.

**Fix.** Each of the four states holds at most 4,096 sockets, or a sixteenth of the descriptor limit once half of the descriptors are in use.
The oldest is closed, so that a real caller still gets in. Without a descriptor, a log write pauses the node as a full disk does, and reads
and the scrub wait. The disk's probe does not count it as a failure. Stores and spools already passed it on as a transient error.

**Tests.** `tests/net/test_listener.py` for each state, `test_node_without_free_descriptors_waits_and_later_catches_up`, and the disk monitor's test.

**Failed attempt.** Evicting before a handshake starts missed the handshakes whose protocol the loop had not created yet. The eviction now follows the creation.

**Cost.** Near the descriptor limit, a queued worker may wait 1 s for a stalled handshake, and a caller that is slow to send its first bytes may have to redial.
A sustained flood can still delay new callers.
