# The trace of a team loses its slowest step

**How it showed.** A team takes twenty steps, and goes back to a checkpoint once. No process is restarted. One step takes 900 ms, but the trace says that "4 steps took" about 20 ms each. It leaves the rest out with a false reason, "rank 2 ended 16 steps and rank 0 only 4": every rank has marked the same steps.

**Found by.** The independent test of a user's particle code, by a model.

**Cause.** find_boundaries (src/cli/trace/critical_path.cpp) lays the n-th marks of all endpoints over each other, and cuts them to the shortest list. Each generation has new endpoints. A spare's taking over, or the readmission of a stopped rank, makes a generation too.

**Fix.** `find_series` parts the marking endpoints by time: one whose first mark comes after most of a series have made their last begins the next. Asking that of all would let one stopped rank's late mark merge two generations. Joining each process's marks into one list would shift them where ranks were revoked in different steps.

**Cost.** None.

**Test.** The case of this name, and `CriticalPath.EachGenerationHasItsOwnSteps…`.
