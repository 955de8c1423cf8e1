# MPI: tool interface is taken for a singleton

**How it showed.** An MPICH program that uses only the tool interface (MPI_T_*), and never calls MPI_Init, is killed behind `env -i`. The job ends with 1, and the launcher says that it "would run MPI as a job of one rank". The standard allows MPI_T without MPI_Init.

**Found by.** The independent test of the guards, by a model.

**Likely cause.** src/launch/mpi/singleton.cpp, obstacle_met, takes 256 set bytes among libmpich's zeroed variables for MPI_Init. MPI_T_init_thread fills the library's settings too. This is from reading: the bytes were not counted.

**Fix.** None has been tried. The finder's idea: Ask for a sign that only MPI_Init or MPI_Session_init gives, or else name MPI_T in running.md. The test of `cvar_table` in the same function, for a static MPICH, makes the same mistake.

**Test.** The case of this name, which is marked as open.
