# MPI: create group in a large world waits for a cut

**How it showed.** In a world of over 128 ranks, MPI_Comm_create_group of a group with both ends of a cut waits for as long as neither end calls it. They may never, as they know that it can't succeed. docs/mpi.md admits that.

**Found by.** The independent test of suspected and documented bugs, by a model.

**Likely cause.** src/mpi/pml/peers.cpp, `Peers::divided`: with a relay, an end of a cut revokes only the sets of members that it is asked about.

**Fix.** None has been tried. The finder's idea: Let the relay's notice carry the ends of the cut, as in a small world. That would also mend mpi-large-worlds-error-names-nobody.

**Test.** The case of this name, which is marked as open.
