# A send hung after many cancels at the cap

**How it showed.** Over Orrery, a rank kept a receiver at its cap on envelopes, and sent and cancelled a thousand at a time. After about 2.12 million, `MPI_Issend` never returned, though the rank had at most 1,200 requests.

**Found by.** A tester of [the agents' recalls](mpi-wait-for-a-cancelled-send-needs-its-receiver.md).

**Cause.** A cancelled send stayed in its held line as a husk, and counted as dropped. At 2^21 of those the library refuses every send with `try_again`, which MPI takes for room that comes back by itself.

**Fix.** A send that is recalled from a held line leaves it at once. One that only waits for the window still leaves a husk, which goes at its turn, with no call of the receiver's.

**Cost.** None.

**Test.** The case of the same name, and `Recalling.InALineThatIsHeldItLeavesNothingBehind`.
