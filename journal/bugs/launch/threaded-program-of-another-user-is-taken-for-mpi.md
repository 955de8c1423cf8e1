# Another user's threaded program was taken for MPI

**How it showed.** A wrapper like `sudo -u other sh -c 'cd bin; ./solver'` starts a threaded program that uses hwloc and has no MPI at all. The launcher stops the job, saying that the program "would run MPI as a job of one rank". Its file is readable by everybody. At 1eade504 the job ended with 0.

**Found by.** The independent test of the fixes to the launcher, by a model.

**Cause.** Where the search could not read a program's file, it took hwloc and any second thread for MPI.

**Why the checks missed it.** The sound program of the cases had no thread, and a known path.

**Fix.** That rule is gone. Without the file, only UCX's thread or Open MPI 4's daemon counts.

**Cost.** An MPI that has neither is missed there, as it was before that rule.

**Test.** The case of this name.
