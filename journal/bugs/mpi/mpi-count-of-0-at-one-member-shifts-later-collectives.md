# A wrong count of 0 at one member shifts the later collectives of MPI

**How it showed.** If one member wrongly gives a collective of MPI a count of 0, it succeeds there at once, and the others don't hear of it. Its next call completes their earlier one, with `MPI_SUCCESS` and the wrong values.

**Found by.** The author of a related fix, a model.

**Cause.** Open MPI returns success for a count of 0 without asking any component or calling an error handler.

**Fix.** MPI's own functions for collectives are now wrapped, by changing libmpi's table of symbols and the places where the dynamic linker has put their addresses (`src/mpi/exports.hpp`).
A jump in their code was argued and dropped: the original could no longer be called, and it is where programmers set their breakpoints.
An empty call on an intracommunicator becomes a roll call, a collective of Orrery's that pairs with no other. Treating it as a refused call would have cost n² notices for a legal call.
In a call such as `MPI_Gatherv`, or on an intercommunicator, no member knows that all counts are 0. So each message of a blocking collective also carries the number of its call, and a receive that gets another's breaks the communicator.

**Cost.** An empty collective now takes as long as a short allreduce, and waits for all members. A program in which only some members make an empty call, which MPI forbids but Open MPI lets pass, no longer runs: that can't be told from this bug.

**Test.** The case of this name, and `mpi-lengths-on-both-sides-of-a-limit-hang-or-mix`.
