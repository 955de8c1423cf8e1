# A paused member with a send outstanding blames itself

**Promise.** docs/api.md: `group_broken` names the member that was lost (A23, A38).

**How it shows.** Machine 2 is cut off for good, and rank 1 sends it 4 bytes. 2.3 s later machine 1 is paused for 2.3 s, for which nobody loses it.
Rank 1's barrier names rank 1. Its only event, and rank 0's error, name rank 2.

**This is a regression of 36b461d.** It brings back `pause-makes-a-healthy-member-blame-itself` for a member that has anything unacknowledged.

**Cause.** `has_time_to_answer` puts off the lease's end for 200 ms after the waking. The stall limit of 4.4 s in `Links::watch_progress` has no such delay,
and so now gives the machine up first. That path doesn't set `gossip.expired_at`, so `fell_silent` is false and `comes_of_own_absence` is true.
It needs a waking about 4.2 s or more after the send, and a lease that had not ended before the pause.

**How often.** 9 of 9 runs with the pause beginning 2.3 to 2.6 s after the cut. 0 of 5 with an agent that lacks 36b461d, 6922e18, 02d8481, 0372ce7 and 0238606. 0 of 6 without the send (CONTROL=1).

**Found by.** A tester of the late fixes to the core.

**Fix.** The stall limit does not end a link while its expired lease has its time to answer. The lease then ends first, unless the machine has answered.

**Cost.** After a pause of between 2 and 3.5 s, such a send can fail 200 ms later, within the 0.5 s that the contract allows.

**Test.** The case, and `Losses.APauseIsNotBlamedForASilentMachineThatOwesAnAcknowledgement`.
