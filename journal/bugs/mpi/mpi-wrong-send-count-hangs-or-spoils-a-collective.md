# A wrong count at one member hung or spoiled a collective of MPI

**How it showed.** One member gives a collective of Orrery's another count to send than the rest do, but the same count to receive. An MPI_Allgather then succeeds everywhere, with stale bytes in that member's block. An MPI_Alltoall fails at that member alone, and the others wait for ever. MPI_Iscatter hangs too.

**Found by.** The independent test of other runtimes' bug reports, by a model.

**Cause.** An allgather took its length from the receive buffer alone. `MPI_Alltoall` had another cause than was guessed: Open MPI refuses unequal lengths before it asks any component, as it does a negative count or a bad root.

**Why the checks missed it.** Their wrong counts were the same at every member.

**Fix.** An allgather has the length that is sent, so the library sees the disagreement. Refusing every short block was dropped, since programs in which all members send one work under `mpirun`.

A refusal by Open MPI shows only at the error handler. Breaking the communicator there would harm a program whose members are all refused, say for an operator that a type lacks, and then go on.
So each member counts its collective calls, tells the others which one it has skipped, and enters no other until they have skipped it too. A member that enters that call [breaks the communicator](mpi-collective-without-memory-shifts-all-later-ones.md).

Two kinds of skip remain unseen. Open MPI returns success for a count of 0 without asking anybody. And version 4 gives a few errors to the world's handler whatever the communicator, such as an allreduce's two buffers being one.

**Cost.** If all n members are refused, and errors return, they send n² notices. The next collective begins only after those.

**Test.** The case of this name, and `MpiCollectivesOverOrrery.AMemberThatFailsByItselfFailsThemAtAll`.
