# Transport

The transport must tell a dead path from a slow one within seconds, relay through the third site without losing the
caller's identity, and move packs near the speed of Python's TLS. All figures are from a 32-core AMD EPYC VM that other
jobs were using, with Python 3.11, OpenSSL 3.0 and uvloop.

## TLS on memory BIOs

`FrameStream` drives `ssl.SSLObject` itself. The event loop's TLS reports only complete 16 KiB records, which hides
progress on a slow link, and it cannot end a session and keep the socket, so a tunnel would encrypt twice. This choice
was made on those grounds; the alternative was not built.

## Liveness

Measured through the link emulator at 150 ms and 16 Mbit/s, one run each:

| Case | Result |
| --- | --- |
| First call; later calls | 0.48 s; 0.15 s |
| One-way cut of the direct link | The call fails after 1.78 s |
| First relayed call; later calls | 1.25 s; 0.31 s |
| Direct link restored | A direct call has completed after 0.47 s |
| Site reconnected after 18 s of isolation | The next call succeeds in 0.47 s |
| 80 new connections, 40 MiB in each direction | No failure; 22.4 s, against 21.0 s at the cap |
| One 8 MiB upload, pongs only in response to pings | **False timeout** after 1.91 s: the ping is queued behind the upload |
| The same, with unsolicited pongs while the server receives | Succeeds in 4.35 s |

Without the emulator, 40 processes on 2 cores, each with a busy Python thread, made 3,244 calls in 20 s with no failure.
The slowest took 2.4 s.

Doubling the timeout after a quick reconnection has a cost that showed in the same run. A real cut of 3.3 s looked like
a false timeout, so the next cut took 3.94 s to detect. It is kept, because a late failure costs seconds once, while
repeated false timeouts prevent all progress.

Not measured: packet loss and retransmission back-off on real TCP. The tests model them with a proxy on which a dial or
flow that has lost bytes never recovers.

## Throughput

`python benchmarks/transport.py`; medians of three runs. The two columns were not run alternately, and the load average
was 8 for the first and 93 for the second.

| Case | Default malloc | Raised mmap and trim thresholds |
| --- | ---: | ---: |
| 256 B, 64 in flight, requests/s | 40,600 | 41,600 |
| 1 MiB upload, MB/s | 473 | 478 |
| 1 MiB download, MB/s | 379 | 510 |
| 4 MiB upload, MB/s | 407 | 610 |
| 4 MiB download, MB/s | 378 | 590 |

Nodes raise the thresholds in `tune_process`, as the benchmark now does. The roofline is a bare length-prefixed exchange
over uvloop's TLS, without encoding, tasks or timeouts, which an earlier study measured at 56,000 requests/s and 750 MB/s.
The transport reaches 74% and 64 to 81% of that. A back-to-back comparison at a load average of up to 260 was too noisy
to use: 7,300 requests/s and 114 MB/s, against 35,000 and 196 for the bare exchange.

## A thread that holds the GIL

4 MiB messages, with a pure Python loop in a second thread of the client, and default malloc:

| `sys.setswitchinterval` | Upload, MB/s | Download, MB/s |
| --- | ---: | ---: |
| 5 ms (default) | 47 | 6 |
| 1 ms | 143 | 39 |
| 0.2 ms | 237 | 74 |

Two later runs with raised thresholds gave downloads of 21 and 24 MB/s at 5 ms, and 90 and 111 MB/s at 0.2 ms.

Each `SSLObject` call releases the GIL and may wait one switch interval to reacquire it. A write encrypts 256 KiB, but a
read returns at most one 16 KiB record, so downloads suffer most. A shorter switch interval helps most, but it is a
setting of the whole process, so `tune_process` sets it to 0.2 ms for nodes, and the transport does not change it.
Its cost to the computing thread was not measured.

## The share of a year

CPU time for each call on loopback, with both processes on one core of a busy machine; the least of three runs:

| Call | Client, µs | Server, µs |
| --- | ---: | ---: |
| 256 B, one at a time | 46 | 49 |
| 256 B, 16 in flight | 12 | 13 |
| 64 KiB upload | 53 | 59 |
| 1 MiB upload | 664 | 806 |
| 1 MiB download | 869 | 897 |

`openssl speed` gives 2.9 GB/s for AES-256-GCM there, or 357 µs for each MiB, and AES-128 is no faster. In `perf`, the kernel took about as long as the cipher.
A MiB therefore costs 0.9 to 1.25 times those two together.

Percent of `py-spy` samples in the year's last phase on 260 machines (c70afcc3, one run):

| | Stores | Workers | Leaders |
| --- | ---: | ---: | ---: |
| All of `net/` | 33 | 14 | 29 |
| Writing to the socket | 10 | 5 | 4 |
| Decrypting | 8 | 2 | 4 |
| Encrypting | 4 | 4 | 5 |
| Framing, copies and MessagePack | 4 | 1 | 3 |
| Handshakes | 1 | 0.2 | 1 |

Nothing was changed. Removing every copy and all framing would save 4% of a store, which is 1% of its machine. The rest follows the bytes that are sent, so only sending fewer helps.
Python's `ssl` decrypts one record for each call, and releases the interpreter lock for each; that probably explains why decrypting costs more than encrypting.
A wrong lead: in the first minute of a local run, handshakes had 13% of a store's samples. The year does not show that.
