# An echo after a stopped clock hides a stop

**How it showed.** A rank stopped. 0.43 s later its machine was paused for 1.2 s, and so was its clock. It woke, was cut off from a peer 0.36 s later, and then lost its power. That peer had not been told of the rank's loss 5 s after the stop.

**Found by.** The simulation, in the seed 81697668 of `--stops`.

**Cause.** An echo says how long the machine's ranks have been silent, and the lease that it renews is shortened to fit their deadline. The machine answered the peer's ping just before another machine's heartbeat told it of its pause.
So the echo said 425 ms where 1.6 s were true, and renewed a whole lease, to end 5.13 s after the stop. The peer's own ping could not show the pause, since an earlier cut had made the comparison of those two clocks too old.

**Fix.** None yet. Two were considered, and neither was written:

- The machine could correct its echoes once its clock has skipped. But a lease is never shortened, and the correction can be lost in the same cut.
- The peer could add to the silence what the machine's uptime has fallen behind. But it can't tell whether the machine has skipped already, and would then count the pause twice. That could turn a harmless pause into a loss.

**Test.** `tests/cases/echo-after-a-stopped-clock-hides-a-stop`, which is marked as open. It scripts the faults, and holds if the clock runs in the pause.
