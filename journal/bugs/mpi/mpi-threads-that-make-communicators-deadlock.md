# MPI: threads that make communicators deadlock

**How it showed.** Two threads of each rank make communicators, each from parents of its own. While one thread waits in MPI_Comm_dup for a rank that has not entered yet, the other can't finish any making on a parent with a higher number, not even one of a single rank. If that rank is held up in the same way, the job spins for ever. A random program also hung with MPI_Cart_create, MPI_Comm_split and MPI_Intercomm_create among three threads.

**Found by.** The independent test of MPI, by a model.

**Likely cause.** It is inherited, and a plain mpirun has it too. Open MPI's ompi_comm_nextcid lets only the making with the lowest parent go on, and that one takes its turn before the other members have entered.

**Fix.** None has been tried. The finder's idea: Wrap ompi_comm_nextcid with the rounds of reserve_number and Backoff, which MPI_Comm_idup and MPI_Comm_create_group use, and which need no turn. A barrier on the parent before it would do too.

**Test.** The case of this name, which is marked as open.
