# Lengths on both sides of a routing limit hung or mixed MPI's collectives

**How it showed.** One member gives a blocking collective a wrong length, on the other side of a limit by which the call is routed. The members wait for each other for ever, or a later broadcast completes the earlier one with `MPI_SUCCESS` and the wrong values.

**Found by.** The author of the routing, a model. The wrong values were seen in the course of the fix.

**Cause.** Each member chooses between messages and one of Orrery's collectives by its own length, and the two never meet.

**Fix.** Each member numbers such calls. One that has waited in one for half a second or more tells whom it waits for, or the next member, which way it has gone. That one compares, and breaks the communicator if they differ.
Against mixing, messages [carry the number of their call](mpi-count-of-0-at-one-member-shifts-later-collectives.md), and a long call with a root, or a long scan, begins with a roll call if the call before it was short.
Putting the number into the signature of Orrery's own collectives would need no roll call, but their interface has no place for it.

**Cost.** Such a long call after a short one takes a short allreduce more. A member that waits long sends one notice to each that it waits for.

**Test.** The case of this name.
