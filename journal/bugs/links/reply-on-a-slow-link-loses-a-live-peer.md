# A small reply on a slow link loses a live peer

**Promise.** docs/contract.md 5 (B13). docs/limits.md and, since 0238606, the README excuse only links of under 64 kbit/s, or with a queue of 2 s.

**How it shows.** The link is sound, with a queue of 200 ms. Rank 0 sends 12 s worth of messages of 4,000 B, and rank 1 sends 16 B back every 200 ms.
The sends fail with `peer_unreachable`, at 256 kbit/s after about 4.5 s. Messages of 60 KB do the same.

| Runs that failed | Before the fix | Without 36b461d, 6922e18, 02d8481, 0372ce7 and 0238606 |
|---|---|---|
| 256 kbit/s | 4 of 4 | 4 of 4 |
| The same with segmentation offload (SEGMENTS=1000) | 3 of 4 | 3 of 4 |
| 1 Mbit/s (KBIT=1000) | 14 of 42 | 9 of 42 |
| 2 Mbit/s, by a like program | 0 of 10 | 0 of 10 |
| 256 kbit/s, nothing sent back (CONTROL=1) | 0 of 4 | 0 of 4 |
| 256 kbit/s, rank 1 has sent 4,000 B before (WARM=1) | 0 of 4 | 0 of 4 |

**Not a regression,** as far as these counts show.

**Cause.** The acknowledgement of rank 1's message waits behind rank 0's backlog. Machine 1 nearly always has a few bytes undelivered, since TCP's
acknowledgements share the full queue, so `Links::stream_crawls` looks only at what is delivered, and ignores all that is received. But `ByteProgress::rises_to` counts nothing
before a connection's 2,400th byte, and machine 1 has sent fewer. So the stall grows, each new connection starts from zero, and the link is given up at 4.4 s.

**Found by.** A tester of the late fixes to the core.

**Fix.** Received bytes also count in a tick in which any bytes were delivered, however few. A connection's first two deliveries don't count for this, since a handshake passes a path that drops all large packets.

**Cost.** None was measured.

**Test.** The case.
