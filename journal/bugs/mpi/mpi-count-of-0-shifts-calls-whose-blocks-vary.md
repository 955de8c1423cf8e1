# A wrong count of 0 shifts the collectives whose blocks vary

**How it showed.** One member gave a collective a count of 0. In `MPI_Ialltoallw`, among neighbours, and in any call with a request or with varying blocks on Open MPI's own transports, nothing kept its next call from completing the others' earlier one.
Over Orrery, a member that was alone in a roll call waited for ever if the others had finished the call and freed the communicator.

**Found by.** The author of [a related fix](mpi-count-of-0-shifts-nonblocking-collectives-between-groups.md), a model, with a table of 16 collectives in two forms, within a group and between two.

**Cause.** An empty block was no message, and only the blocking calls over Orrery had a stamp. A member dropped the news of another's route for a communicator that it had freed.

**Fix.** A message is left out only where a stamp, a tag or a roll call keeps the calls apart. Elsewhere an empty block is an empty message, and a receive that needs data fails for one.
On Open MPI's own transports, `MPI_Scatterv`, `MPI_Alltoallv` and the broadcasts and reductions with a request are now Orrery's schedules, for that reason. Keeping Open MPI's would have needed its counter of tags to be moved by each empty call, and a notice besides.
Over Orrery, each `MPI_Ialltoallw` has a tag of its own, and a member remembers the routes of the last 64 communicators that it has freed.

**Cost.** On Open MPI's own transports, a sparse all-to-all sends to every member, and a long nonblocking allreduce goes by recursive doubling, as the blocking one does.
Among four ranks of a very busy host, one of 4 MB took 4.1, 5.2 and 6.5 ms, against 2.3, 3.1 and 4.0 before, in turn. A dense `MPI_Alltoallv` of 8 B was no slower.
Over Orrery, an `MPI_Ialltoallw` of up to 64 members sends to each. A larger one doesn't, as that would link every two machines, and [settles a tally](mpi-ialltoallw-waits-for-a-block-of-count-0.md) instead.

**Test.** The case of this name.
