# A paused member blames itself for a deaf machine

**Promise.** docs/api.md: `group_broken` names the member that was lost (A23, A38). One-way cuts count (contract.md 4).

**How it showed.** Nothing reaches machine 2 any more, but it can still send. 2.3 s later machine 1 is paused for 2.3 s, for which no sound machine loses it.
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

**Found by.** A tester of the core.

**Fix.** After a pause of between 2 and 3.5 s, a later epoch is followed at once only if it comes in an echo, which shows that the machine can hear. Otherwise the machine is challenged, and has the same 200 ms to answer as one whose lease has run out.
If it does not, the loss is its own doing. Nor is such a pause blamed for a stream that has stalled, at either end, so a beat says whether its sender's last epoch ended that way.

**Cost.** The flag `stalled` in a beat. After such a pause, the error for a deaf machine can wait for this machine's own lease on it, which keeps to the contract's deadline.

**Test.** The case, `Losses.APauseIsNotBlamedForAMachineThatCanSendButHearsNothing` and `Losses.APauseIsNotBlamedForACutOfTcpAlone`.
