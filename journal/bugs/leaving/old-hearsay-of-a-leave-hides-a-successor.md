# Old hearsay of a leave hides a successor

**How it showed.** Rank 2.1 left and was started again, and its machine then lost its power. Machine 1 restarted after that. Its ranks were told that 2.0 and 2.2 were lost, but never that 2.1 was.

**Found by.** The simulation, in the seed 81424630 of `--leavers`.

**Cause.** Machine 4 heard of the leave, and then missed the restart behind a cut. Of the machines that knew better, two restarted and one was paused. So the new machine 1 heard only of the leave, and believed that when it gave machine 2 up.
So far this is [a cut that hides a leaver's successor](../links/cut-hides-a-leavers-successor.md), at second hand. But the paused machine had woken, and its word that the slot was refilled came 50 ms later, in time for the deadline.
`Losses::believe_departures` looks at the hearsay only when a machine is given up, so nothing acted on it.

**Fix.** None yet, and no code was tried. A member would have to record that its leave is only hearsay. Later word of a refill would then make its successor due, and lost, although the link is lost already.
That adds a path from the `Detector` to the `Losses`, and takes back a `peer_left` that operations may have been given. It would not help while everybody who knows of the restart is away.

**Test.** The case of this name, which is marked as open. It stages the same on four machines.
