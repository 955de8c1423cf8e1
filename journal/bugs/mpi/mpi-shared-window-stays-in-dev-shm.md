# A shared MPI window can stay in /dev/shm after a fault

**How it showed.** Under mpirun with Orrery's components, rank 0 dies during MPI_Win_allocate_shared. The file /dev/shm/orrery-window-XXXXXX outlives the job, and keeps the memory that had been reserved until somebody removes it. Its mode is 600, so no other user can read it.

**Found by.** The independent test of the guards, by a model.

**Cause.** The file had a name in /dev/shm until every member had reserved its pages, and only rank 0 removed it.

**Fix.** The file has no name, and the members open rank 0's descriptor. Only if one may not does it get a name, which each member removes once all have opened it, before any page is reserved.

**Cost.** Making a shared window takes three more exchanges.

**Test.** The case of this name.
