# Intercommunicators with like tags mixed

**How it showed.** Over Orrery, two threads called `MPI_Intercomm_create` with the same leaders, and with the tags 7 and 7 + 2^29. Each was given the other's remote group, and the job ended with `MPI_ERR_COMM`.

**Found by.** A tester of the MPI components, by reading.

**Cause.** The leaders' messages [count as a collective's](mpi-intercomm-create-hangs-after-a-loss.md), for which only 2^29 tags are free. So they kept 29 of the program's 31 bits.

**Fix.** Each leader numbers its own meetings. The two trade those numbers first, under a hash of the whole tag, and then use them as tags.

**Cost.** One more exchange between the leaders.

**Test.** The case of the same name.
