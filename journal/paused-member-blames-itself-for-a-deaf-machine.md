# A paused member blames itself for a deaf machine

**Promise.** docs/api.md: `group_broken` names the member that was lost (A23, A38). One-way cuts count (contract.md 4).

**How it shows.** Nothing reaches machine 2 any more, but it can still send. 2.3 s later machine 1 is paused for 2.3 s, for which no sound machine loses it.
Rank 1's barrier names rank 1. Its only event, and rank 0's error, name rank 2. So members that leave out the culprit disagree on the next group.
This is `paused-member-with-a-send-blames-itself` with a one-way cut, which 23d9d9c does not cover. A receive in place of the send does the same.

**Cause.** Read from the code. Machine 2 has lost everybody, so its beats have a later epoch, and `Detector::hear` gives it up as soon as machine 1 wakes. That doesn't set `gossip.expired_at`,
so `comes_of_own_absence` blames the pause. After a cut of TCP alone, the stall limit does the same while the lease is sound.

**How often.** 6 of 6. 0 of 4 without the pause (CONTROL=1), and 0 of 4 with a cut in both directions (BOTH=1).
With random pauses of 1.8 to 2.7 s, which began 0.1 to 3.2 s after the cut, rank 1 named itself in:

| Cut | Runs |
|---|---|
| The other machine, wholly | 0 of 41 |
| From it to machine 1 | 0 of 14 |
| From machine 1 to it | 11 of 20 |
| TCP alone, between the two | 9 of 25 |

Whether this is a regression was not checked.

**Found by.** A tester of the core.
