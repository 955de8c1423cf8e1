# MPI: new communicator is born broken

**How it showed.** A collective fails on a communicator, which is freed. From then on, every 128th new communicator with those members is broken from its start, though nobody is lost and its calls are right.

**Found by.** The independent test of suspected and documented bugs, by a model.

**Likely cause.** src/wire/mpi_contexts.hpp, `mpi_collective_context`, repeats after 128 uses of a number, but a context whose collectives have failed stays closed.

**Fix.** None has been tried. The finder's idea: Retire the number of a communicator whose collectives have failed, or have the members agree on a context that none has used. `Communicator::take_spare_context` repeats in the same way.

**Test.** The case of this name, which is marked as open.
