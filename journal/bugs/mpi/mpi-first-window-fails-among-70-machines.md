# The first MPI window can fail among 70 machines on a crowded host

**How it showed.** With 70 machines of two ranks on four cores, MPI_Win_allocate fails though there is no fault. The start, barriers and an all-to-all work there.

**Found by.** The independent test of suspected and documented bugs, by a model.

**Likely cause.** A guess: in src/mpi/osc/conference.cpp every member sends to every other, and `Conference::await` spins while the agents open 2,415 links.

**Fix.** None has been tried. The finder's idea: Sleep in `await` as other calls do, and trade along a tree (mpi-window-links-every-two-machines).

**Test.** The case of this name, which is marked as open.
