# What a store's CPU time goes to (T21)

**Question.** In the seven-stage year, the store process took 21 to 29% of each one-core machine, and the kernel's networking about as much again. Which costs can be removed?

**Method.** `year-release-strip.toml` cut to 6,100 exposures (2.4M jobs), without faults, with two sites of three stores on three cores. Each thread-pool call was timed with `time.thread_time`, calls and bytes were counted by method, and `perf` divided the time by library.
All figures are single runs on a busy machine.

## Roofline

The stores wrote 4.5 GB, and sent or received about 9 GB. SHA-256 took 0.75 ns for each byte here, and AES-GCM 0.35 ns. With an estimated 0.6 ns for a write and 0.3 ns for a socket, that is 12 s, or 5 µs for each job.
They used 77 s after their start, or 32 µs. At b6e99315 they used 69 s under another load, with the same bytes and within 8% of the same numbers of puts, fetches and reads, so the counts show no cost of the fixes since then.

| Cost | Seconds | Count |
| --- | ---: | --- |
| TLS, sockets and the event loop itself | 22 | 9 GB |
| Writing whole files: SHA-256, write, fsync, rename | 11 | 3.4 GB |
| Handlers, codecs and switches to threads | 12 | 15,000 calls, 24,000 switches |
| Reading files, including the scrub | 8.4 | 10,800 reads |
| Building manifests | 5.1 | 344 blocks |
| Writing and verifying fetched pieces | 4.5 | 4,000 pieces of 180 kB |
| Keepalive thread and disk probe | 3.8 | Fixed |
| Handshakes | 3.0 | Mostly at the start |
| Locations, lists of packs, deletions, checks, publication and the thread pool itself | 7 | |

By library, the interpreter had 34%, the kernel 32%, OpenSSL 12% and libc 11%. Profiles of six stores in the year at c70afcc3 are as flat: the event loop and its reads 13%, socket writes 9%, TLS 10%, switches to threads 15%, disk calls 16%, hashing 4%, sealing 4% and handshakes 4%.

## Changes

| Change | Gain |
| --- | --- |
| The scrub pauses after a pass, for ten times its duration beyond 5 s, and up to an hour | A store with 4 GB rereads 1.5 MB/s instead of 16. Reads cost about 1 ms for each MB, so that is about 1.5% of a core (computed) |
| Batched callers each get a future instead of `asyncio.shield`, and one thread's write needs no task | In the simulator, saturated stores served 13 to 20% more small uploads (two seeds). Not measurable with the year's large packs |
| The keepalive thread sleeps until a message is due | It had used 0.45% of a core |

Afterwards the same run took 65 s of the stores' time, and its release verified. That includes other changes, such as fewer reads by workers, and differs from b6e99315 by less than the noise.

**Cost.** Corruption at a store with 80 MB to 57 GB is found within at most an hour, instead of within one pass. The reread after a start is unchanged.

## What stands in the way

No single cost exceeds a sixth, and most follow bytes that the durability rules require: two copies of each pack, and four of each manifest, whose 160 of 190 bytes for each job are SHA-256 digests. These were not built:

- A worker sends its first copy to the store on its own machine through TLS, which is a third of the bytes of puts. Passing a descriptor instead needs a second transport.
- A fetch asks for a sixteenth of its window, and each piece costs a call and a thread switch: about a tenth of the total. Larger requests lose more at a reset, and would change the congestion control.

**Wrong guesses.** I expected sealing and the lookup of locations to dominate; together they are under a tenth. The first copy of the scenario had blocks a ninth of the year's size, and overstated the cost by half. py-spy's samples on shared cores counted waits for the disk and for a core as work.
