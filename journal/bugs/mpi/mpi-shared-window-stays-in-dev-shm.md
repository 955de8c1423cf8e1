# A shared MPI window can stay in /dev/shm after a fault

**How it showed.** Under mpirun with Orrery's components, rank 0 dies during MPI_Win_allocate_shared. The file /dev/shm/orrery-window-XXXXXX outlives the job, and keeps the memory that had been reserved until somebody removes it. Its mode is 600, so no other user can read it.

**Found by.** The independent test of the guards, by a model.

**Likely cause.** src/mpi/osc/memory.cpp, make_shared_file, uses /dev/shm itself unless `orrery run` has named a folder. src/mpi/osc/creation.cpp, share_memory, removes the name only after every member has reserved its pages, and only rank 0 does so.

**Fix.** None has been tried. The finder's idea: Remove the name once all have opened the file, and reserve afterwards. Or pass a nameless file by FileHandle, as MPI_Win_allocate does, or register the name for PMIx's clean-up. If the name stays, security.md should say so.

**Test.** The case of this name, which is marked as open.
