# An older start returned after its successor

**How it showed.** A machine was started twice, the second time through a machine whose clock had stood still. A peer received from the second start. Then the first woke, and the peer went back to it:
it received from the older incarnation, and dropped a message of the newer whose send had succeeded.

**Found by.** The audit of 99c9612.

**Cause.** Starts are ordered by the job's age at their seats, which was too low for the second. A machine went over to any higher card that answered.

**Fix.** A beat now says which start its sender was seated over, and how far its job age has jumped. A machine goes over to a higher card if that was seated over the present one, which needs no clock, or
if the gap between the two seats is wider than all the jumps that it has seen since the lower one. Otherwise it stays with the start that it has met, dead or alive, and tells the other, whose agent asks for the
machine to be started again. A further start is later than both by either rule.

| Option | |
|---|---|
| Go over to the higher card | The bug. |
| Raise the lower card | A zombie that was frozen together with its witness looks the same to every machine, and would displace its successor. Argued. |
| End the start that is doubted | In that same scene it is the live successor, whose confirmed messages would be dropped. Argued. |
| Refuse every card that was not seated over the present one | A machine that had only been cut off for two restarts would refuse the third, with no clock at fault. Argued. |
| **Stay with the start that was met, where jumps leave the order open** | Chosen. |

**Cost.** Availability: until that further start, part of the job deals with each of the two, and the rest is unreachable to it, as in a cut. A machine that sleeps with its clock through two restarts of another needs one too.
A beat has 16 bytes more, and a job's table 8. Two tests of the old rule were replaced: one expected the very return that is the bug, and the other expected its mirror image to heal by itself.

**What is left.** A stopped clock shows only against one that ran. If the informant's clock and the older start's have both stood still, and no machine with a better one is in touch, the jumps can be too short.
Every machine then sees exactly what it would see if the starts had come in the other order, so no rule without a wall clock or a master can be right in both.

**Test.** `SeatDispute.AMachineThatHasMetTheLaterStartNeverGoesBackToTheEarlier`, `SeatDispute.AFurtherStartUnitesTheJobThroughEitherSide`, and the case of this name.
