# The first MPI window can fail among 70 machines on a crowded host

**How it showed.** With 70 machines of two ranks on four cores, MPI_Win_allocate fails though there is no fault. The start, barriers and an all-to-all work there.

**Found by.** The independent test of suspected and documented bugs, by a model.

**Cause.** In each step of the making, every member sent to every other, and spun while the agents opened 2,415 links. That this load made them miss their leases was not traced.

**Fix.** Above 64 members, the cards and verdicts travel in rounds that double their distance. A member that has failed sends empty messages in the remaining rounds, so all hear of it. Among 70 machines, a window now takes a machine from 8 links to 15, and not to 69. The case's call takes 2 s.

**Cost.** Above 64 members, each step of the making takes a round for each doubling, where it took one. The time was not compared on a host with enough cores.

**Test.** The case of this name, which failed in 3 of the finder's 5 runs, and `mpi-window-links-every-two-machines`, which counts the links.
