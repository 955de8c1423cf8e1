# MPI: many pending collectives cost their square

**How it showed.** Over Orrery, the time of nonblocking collectives that are pending together grows as the square of their number. 20,000 MPI_Iallreduce of 8 B between two machines took 3.4 s, against 0.1 s with --mpi-transport open-mpi. With 150,000 the job seems to hang. The answers are right.

**Found by.** The independent test of MPI, by a model.

**Likely cause.** By reading, and not by a profile: CollectiveRequest::progress in src/mpi/coll/request.cpp advances every unfinished request each time that one step has ended. Orrery's collectives end one after another, so there is such a walk for each of them, between it and the next.

**Fix.** None has been tried. The finder's idea: Have the end of a step's Transfer put its own schedule on a list of those that are due, and advance only those.

**Test.** The case of this name, which is marked as open.
