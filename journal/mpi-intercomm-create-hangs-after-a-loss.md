# MPI_Intercomm_create hangs after a loss

**How it showed.** Over Orrery, the leader of one group was killed before `MPI_Intercomm_create`. The other leader got an error, and the rest of its group waited for ever.

**Cause.** The leaders exchange messages on one communicator, and broadcast the results on their own. Open MPI's leader returns at its first error and skips the
broadcast. Its group has lost no member, so nothing fails there.

**Fix.** None. Two ways were considered. Breaking the leader's local communicator needs its name, which Open MPI doesn't give a component with the messages that fail.
Failing the call wherever the common communicator has lost a member would also fail it between two groups of survivors, and the waiting members don't know that
communicator. What is left is to replace the call itself, by a library that is loaded before Open MPI.

**Cost.** The waiting ranks get an error only when their leader finalizes, or dies.

**Test.** `tests/cases/mpi-intercomm-create-hangs-after-a-loss`, which is marked as open.
