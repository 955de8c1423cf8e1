# A cancel past the cap on envelopes hung

**How it showed.** Over Orrery, a rank sent itself more messages than its agent keeps envelopes for. It then cancelled a synchronous send behind them, and waited for ever.

**Found by.** A tester of the MPI components.

**Cause.** The rank's recall was a message too, and its receiver looked only among those that had arrived. So the recall was refused, and the send waited for a receive.

**Fix.** [The agents take a send back](mpi-wait-for-a-cancelled-send-needs-its-receiver.md). One that is held at its own machine ends there.

**Cost.** See that page.

**Test.** The case of the same name, and `Recalling.InALineThatIsHeldItCountsAsDroppedUntilItsTurn`.
