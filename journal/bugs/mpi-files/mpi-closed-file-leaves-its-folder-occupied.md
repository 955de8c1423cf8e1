# A closed file left its folder occupied

**How it showed.** With no fault, on two machines, rank 0 closed a file, removed it, and then failed to remove its folder, in 100 rounds of 100. If it renamed the folder instead, a hidden file stayed in it for good.
Neither happens under a plain `mpirun`.

**Found by.** A tester of the clients.

**Cause.** [An earlier fix](mpi-closing-after-a-loss-leaves-a-hidden-file.md) closed the shared pointer after Open MPI's barrier. The last member to get there removed the side file, by the path that it had at the opening.

**Fix.** Each member closes the pointer before that barrier. If the old path is gone, the last one asks the system where the side file is now.

**Cost.** One more system call in each closing between machines. None of this was tried on a real NFS, where a machine may not know of a renaming that another has made while the file was open.

**Test.** The case of the same name. It also renames the folder while the file is open.
