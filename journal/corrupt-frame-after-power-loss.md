# A log looked corrupt after a power loss (unexplained)

In one of ten runs of an independent tester's (a model's) power-loss test at c5327d4, a registry node logged `starting blank: corrupt frame` although its disk had only lost power.
The campaign published and verified with every acknowledged job. The run kept no disk image.

The line was logged within about two seconds of a second power loss, which the test aims at a node's recovery by shutting down its file system before killing it.
A read then fails with EIO, which `is_final_frame` takes for corruption, and nothing can be written. That would be an artifact of the test, but only the timing supports it.
A frame that was lost after its fsync would give the same line.
