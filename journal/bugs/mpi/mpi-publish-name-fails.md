# A name could not be published under the launcher

**How it showed.** `MPI_Publish_name`, `MPI_Lookup_name` and `MPI_Unpublish_name` returned an error on both paths, and with MPICH. They work under `mpirun`.

**Found by.** A tester of the clients and connectors.

**Cause.** The launcher's PMIx server had no upcalls to publish and look up names, and its PMI server refused them.

**Fix.** The hub keeps the job's names, and both servers ask it over their machine's link. A copy on each machine was not built: a look-up that follows a barrier must find the name, so publishing would have to wait for every machine.
MPI leaves it open what a second publishing does. Here it replaces the port, so that a rank which was started again can publish again.

**Cost.** One more kind of message between launchers. The calls need machine 0's launcher, and fail once that is gone.

**Test.** The case of this name, on two machines, with both transports and with MPICH.
