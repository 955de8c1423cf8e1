# An open file took two descriptors

**How it showed.** Under a hard limit of 1024 descriptors, two ranks on one machine could open 504 files. Under a plain `mpirun` they opened all 800.

**Found by.** A tester of the clients.

**Cause.** Each handle kept the descriptor of its shared pointer's side file, even once it had mapped that.

**Fix.** On one machine the descriptor is closed after the mapping. An access in atomic mode, which [locks the side file](mpi-atomic-write-waits-for-another-ranks-own-lock.md), opens it for that time.
The members count themselves in the mapping, so that the last one removes it.

Between machines a handle still has two descriptors. So it has under `mpirun`, whose component for that case, `lockedfile`, also fails before the 800th file.

**Cost.** On one machine, an access in atomic mode has two more system calls, which was not timed. It fails with `MPI_ERR_IO` if no descriptor at all is free.
The side file of a handle whose member was killed stays in the job's temporary folder until the job ends.

**Test.** The case of the same name. It also writes to each file in atomic mode.
