# An MPI collective hung behind a cut

**How it showed.** The path between two of four machines was cut during `MPI_Allreduce`. Only their two ranks got an error within 5 s.

**Found by.** The developer, while fixing a related bug.

**Cause.** A cut is seen only at its ends. The other ranks had lost nobody, and waited for those two.

**Fix.** A rank tells all the others of each loss but a death, which they see for themselves. A communicator that has both ends of such a cut breaks at every member.

**Cost.** One small message from each rank that has seen the loss to each other rank.

**Test.** `tests/cases/mpi-collective-hangs-behind-a-cut`.
