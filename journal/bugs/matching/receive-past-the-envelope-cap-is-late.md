# A receive past the cap on envelopes is late

**How it showed.** A rank at its cap asked for a message that lay 400,000 back in its sender's line. The receive took 265 ms at 1 Gbit/s, with a bound of 52. It got the right message.

**Found by.** The fault plan `piles-with-long-lines`, and the audit of 99c9612.

**Cause.** The sender [showed its envelopes one by one](../../matching-past-the-cap.md), 40 B there and 16 B back for each. That line took 128 ms of the link.

**Fix.** Showing is gone. The receiver sends the pattern of each receive that waits, and the sender picks the oldest message for each from an index. The picks leave in the order of the line, and the receiver
matches them as ever. The case now takes 1 ms.

The sender is never told that a receive has ended, by a cancel or by another machine's message. It need not be: with fewer receives, the rest take only messages that were picked anyway. So ten wildcards
get one message from each of ten machines in one round trip. Tying each pick to its receive was argued and not built, as that takes a round trip for each machine.

Three things keep the order:

- **A pass waits until each envelope has had its answer,** so no search misses a message that is on its way back. A pick is only for receives that its pass has looked for.
- **A pick that its receive never sees voids the others.** That is one which is refused, which comes from a peer whose return has not been acknowledged, or whose send is aborted or recalled before it leaves. Every receive is then told again, and such a peer is left out.
- **A pick that has passed others is never kept** as an unexpected message.

Each round spends a limited effort on telling, on looking and on sending. The index by whole tags also serves a mask that leaves few tags. Any other mask walks the line in steps, until it has earned an index of its own.

**Cost.** The wire version is 8, with two new frames and without `passed`. By the sizes of the structures, a sender keeps about 70 B more for each message that is held back, and 60 B for each search.
Each receive that waits is noted in a list, at the cap or not, which takes 16 B for each request. The time for that was not measured.

**What remains.** The first searches with a new mask each walk the line, as they do in a deep queue below the cap. A search that comes while envelopes are on their way waits a round trip for them,
and a wildcard's payload is fetched after the match. So on a link of 100 ms, a match past the cap can still pass the bound. That is read from the code, as the simulation's links have 20 ms at most.

The plan `piles` still has late transfers on four cores that other work shares. Three runs of `piles-at-6000` had 134 to 578, at up to 2.1 times the bound, and one run before the fix had 2,268, at up to 3.7.
In one of the three, and in one of `piles-with-long-lines`, the scheduler's counters were read every 20 ms. Around each late transfer, an agent had waited for a core for longer than the transfer was over its bound.
A ninth of the agents' samples in the latter were in the searches. Neither job has been run on idle cores.

**Test.** `tests/cases/receive-past-the-envelope-cap-is-late`, `Searching.*`, `SearchingAndRecalling.*` and `Backlog.*` in `tests/core`, and `simulate --piles`.
