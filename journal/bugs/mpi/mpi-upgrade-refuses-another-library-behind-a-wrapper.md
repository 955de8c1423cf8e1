# After an upgrade, another library was refused behind a wrapper

**How it showed.** The system's Open MPI is upgraded. A program that uses an Open MPI 5 in another folder, and is started by a script, is now stopped in MPI_Init with "this program uses another build of it. Build Orrery again". It never loads the library that has changed. The same command runs before the upgrade, and ran after it at 1eade504.

**Found by.** The independent test of the fixes to the launcher, by a model.

**Cause.** For a script the launcher guesses that it gets the components' library, and [the refusal](mpi-gives-wrong-answers-after-an-upgrade-of-open-mpi.md) went by that guess.

**Why the checks missed it.** The script in that fix's case used the upgraded library.

**Fix.** When a rank connects, the launcher looks at what its descendants have mapped. It lets the job run if that is only another MPI.

**Cost.** After an upgrade, that look is taken for each rank.

**Test.** The case of this name.
