# Old hearsay of a leave hides a successor

**How it showed.** Rank 2.1 left and was started again, and its machine then lost its power. Machine 1 restarted after that. Its ranks were told that 2.0 and 2.2 were lost, but never that 2.1 was.

**Found by.** The simulation, in the seed 81424630 of `--leavers`.

**Cause.** Machine 4 heard of the leave, and then missed the restart behind a cut. Of the machines that knew better, two restarted and one was paused. So the new machine 1 heard only of the leave, and believed that when it gave machine 2 up.
So far this is [a cut that hides a leaver's successor](../links/cut-hides-a-leavers-successor.md), at second hand. But the paused machine had woken, and its word that the slot was refilled came 50 ms later, in time for the deadline.
`Losses::believe_departures` looks at the hearsay only when a machine is given up, so nothing acted on it.

**Fix.** When a notice turns a slot from left to refilled, `PeerFailures::believe_refill` makes the successor due, and loses it at once if its machine is lost already.
It need not know whether the leave was hearsay: whoever has heard of the refill from the machine itself has noted it, so the notice changes nothing there.

**Cost.** Operations that have been given `peer_left` are followed by a loss. It does not help while everybody who knows of the restart is away.

**Test.** The case of this name, which stages the same on four machines.
