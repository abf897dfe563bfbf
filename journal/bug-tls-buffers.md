# A store kept 3 MiB for each worker (L4)

**Found by** an independent tester (a model) of limits.

**Symptom.** After 500 workers had each read a 4 MB input, two idle stores had grown by 1.6 to 1.8 GB, and by 5 GB for 2,000.

**Cause.** An `ssl.MemoryBIO` keeps its largest size. Each connection encrypted 2 MiB at once, and took up to 256 KiB of input at once.

**Options.** Closing idle connections earlier costs handshakes, which had taken half of the stores' CPU time. Small units on every connection make a worker's upload reacquire the interpreter lock from its jobs 32 times as often.

**Fix.** A server encrypts 64 KiB at a time for a worker, and every process decrypts 32 KiB at a time. With 2,000 workers, the store that served the input peaked at 833 MB, and the other at 179 MB (one run).

**Cost.** One system call for each 64 KiB that a worker reads.

**Limit.** A reply stays in memory until it is sent, after its call has released its permits. Many workers that read large inputs slowly can therefore still exceed that peak.

**Test.** `tests/net/test_stream.py`.
