# Reductions with a request hung if their lengths lay on both sides of a limit

**How it showed.** One member gave a nonblocking or persistent reduction, with an operator from `MPI_Op_create`, a wrong length. If that was on the other side of the limit of 1 MB, all members waited for ever.

**Found by.** The author of the routing, a model, as what was left of [the same in blocking calls](mpi-lengths-on-both-sides-of-a-limit-hang-or-mix.md).

**Cause.** The short ones are Orrery's collectives, and the long ones are made of messages, so the two never meet.

**Fix.** A long one starts a barrier of Orrery's beside its first messages. Every such reduction then has a place among Orrery's collectives, where members that differ are found as in any other.
Telling the others after half a second, as the blocking calls do, was not built: it keeps only the latest few routes, and any number of requests may be under way.

**Cost.** A barrier beside a reduction of over 1 MB in all, which was not timed. No member ends such a reduction before all have begun it, as MPI allows. A long persistent one counts among the communicator's first 64.

**Test.** The case of this name.
