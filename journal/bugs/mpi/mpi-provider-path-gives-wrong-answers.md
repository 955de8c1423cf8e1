# MPI over Orrery gave wrong answers

**How it showed.** With `--mpi-transport provider`, 14 of 14 short, correct programs got wrong values, crashed or hung. A persistent send of a shifted type, and
`MPI_Mrecv` into a strided buffer, gave wrong data with status 0. `MPI_Ssend` to `MPI_Mprobe` hung, and cancelling a send crashed.

**Found by.** The audit of 99c9612.

**Cause.** That path needed Open MPI's `cm`, `ofi` and `rdma` components, and the bugs are theirs. `ob1` over `btl/ofi` corrupts struct types instead.

**Fix.** A messaging component of our own, in `src/mpi/pml`, with the one-sided component for the windows. Three choices in it:

- It opens an endpoint, and doesn't join. Sharing the process's one join would have meant dividing its contexts, its events and its acknowledgements between MPI and the program.
- A communicator's number is in the tag, and its context is a hash of its members. Open MPI uses a number again for other members, and a wildcard must fail for the present ones only.
- A send is cancelled by asking its receiver to claim and drop the message. Dropping the request would fail whichever receive matched it.

**Cost.** The component is tied to one version of Open MPI. An endpoint that is no rank is watched only over a link, so each machine links to all the others in `MPI_Init`.
A non-contiguous message is copied whole at each end. `MPI_Comm_free` asks the agent for leftover messages. On a busy host, with nothing pinned, 16 B took 59 to 60 us one way between
two machines, against 59 to 62 before. `MPI_Comm_dup` and `MPI_Comm_free` together took 400 to 450 us, against 320 to 400.

**Test.** `tests/cases/mpi-provider-path-gives-wrong-answers`, and `MpiCorner` and `MpiMessages` in `tests/mpi/pml`.
