# A message over 64 MiB is retried for ever

An independent tester (a model) of limits found five campaigns that never published, repeated a stage or reused results (L2). `status` said only "no progress".
Block records, an audit log of 6 MB pipelines, and rows of 40 outputs or long exclusion reasons each exceeded one frame.

**Cause.** Only four methods' replies could exceed a frame, by the flag `has_large_reply`, and no request could. Batches are bounded by count, so any method can.
The leader logged INVALID, and repeated the step twice a second.

**Options.**

- Paging each method, as the tester suggested, fixes the five that were found. A reviewer listed five more.
- Parts that interleave with other calls would keep a small call from waiting behind a large one, but need a buffer for each call. Lanes already separate such traffic.
- Raising the frame limit alone leaves the admission limit of 256 MiB, above which a request is OVERLOADED for ever, and lets each connection buffer a whole message.
- My first version capped a call's size inside `AdmissionQueue`. The simulation's overload fault fills a queue with one call of the full size, and would silently have stopped working. The cap is now the dispatcher's.
- I also required every PART to be full, to bound the input buffers that its view retains. Earlier releases' golden frames have a PART of four bytes, so parts are now copied into one buffer.
- Renewing every call's deadline while its own reply arrives failed the test that a control call's deadline is firm. Only bodies of 1 MiB or more now renew it.

**Fix.** `write_frame` splits any body into consecutive PART frames, and `FrameDecoder` joins them, up to 4 GiB. The flag is deleted.
A traffic class admits one request above 160 MiB at a time, beside 96 MiB of others. A server's incomplete messages have 4 GiB in all, and it closes the least recently active connection beyond that.
A call does not expire while its own request or reply of 1 MiB or more is in transit. A store builds an adoption's exclusions in a thread, at most 65,536 for each reply.

An adoption or a match that is rejected as INVALID becomes the problem `rejected_request` at the fifth attempt, after 8 s, and ends at the twelfth, after 17 minutes.
Other services' steps get the same problem but continue, since each builds new requests from the current state. Seals and handoffs already name their error in `status`, and still retry.

**Not fixed.** A log entry still has at most 32 MiB. `submit` is refused above that. By its encoding, one `Reassign` exceeds it at 0.8 to 2.4 million blocks, depending on the sites' names; that was not run.

**Scripts.** All five pass, one run each; that of 82,475 blocks took 1,214 s. Ten simulation seeds passed with frames of 64 KiB, and six with 512 bytes.

**Tests.** `tests/net/test_large_messages.py`, `tests/simulation/test_rejected_requests.py`, and a campaign with frames of 128 bytes in `tests/simulation/test_transport.py`.

**Cost.** A message of several frames is copied twice more, and is in memory twice while its parts are joined. One client can make a server buffer 4 GiB, where it took 64 connections before.
