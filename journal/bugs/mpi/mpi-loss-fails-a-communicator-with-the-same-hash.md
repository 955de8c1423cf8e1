# MPI: loss fails a communicator with the same hash

**How it showed.** A rank dies, and a communicator that never had it fails, because the hash of its members meets that of one which had. Three ranks suffice: once a collective of ranks 0 and 1 has failed for the death of rank 0, the 126th that ranks 1 and 2 make is broken. Among 13 ranks, a wildcard fails in that way. The sets here fit today's hash.

**Found by.** The independent test of suspected and documented bugs, by a model.

**Likely cause.** src/mpi/pml/communicator.cpp, `context_for`, has 24 bits of a hash. src/wire/mpi_contexts.hpp, `mpi_collective_context`, has 18 for the first 32 numbers, and adds the count of uses, so one pair of sets in 1,000 overlaps.

**Fix.** None has been tried. The finder's idea: Have the members agree on fresh contexts as they agree on the number. Or post a wildcard again if the lost rank is no member.

**Test.** The case of this name, which is marked as open.
