# A name can't be published under the launcher

**How it shows.** `MPI_Publish_name`, `MPI_Lookup_name` and `MPI_Unpublish_name` return an error on both paths, and Open MPI says why. They work under `mpirun`.

**Found by.** A tester of the clients and connectors.

**Cause.** The launcher's PMIx server has no upcalls to publish and look up names.

**Why it is open.** It takes a name service across the job's machines, which would be a new feature, and none was built. The names are meant for `MPI_Comm_connect`, which is refused too.

**Test.** `tests/cases/mpi-publish-name-fails`, which is marked as open.
