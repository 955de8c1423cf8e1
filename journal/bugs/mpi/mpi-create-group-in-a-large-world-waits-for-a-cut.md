# MPI_Comm_create_group in a large world waited for a cut

**How it showed.** In a world of over 128 ranks, MPI_Comm_create_group of a group with both ends of a cut waits for as long as neither end calls it. They may never, as they know that it can't succeed. docs/mpi.md admits that.

**Found by.** The independent test of suspected and documented bugs, by a model.

**Cause.** An end of a cut revoked only the sets of members that it was itself asked about.

**Why the checks missed it.** The tests of large worlds used communicators that existed before the cut, and Orrery's own barrier, which the agents fail by themselves.

**Fix.** Any cut revokes the world. From then on, a rank that cares about a set asks its members, along the same graph, and each remembers the question. One that has lost another of them revokes the set, then or later. Sending every cut to everybody stays [too costly](../../nothing-grows-with-the-square.md#telling-of-a-cut).

**Cost.** After a cut, each rank sends some 2 log n notices for each set of members that it has. It was run with 133 ranks at most.

**Test.** The case of this name.
