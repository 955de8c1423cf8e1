# MPI gave wrong answers after an upgrade of Open MPI

**How it showed.** After an upgrade or rebuild of Open MPI, the same command lost Orrery's windows and corrections, with only a notice.

**Found by.** The review of known issues, by a model.

**Cause.** The components fit one build. Without them the launcher let Open MPI use its own windows, and it took an upgrade for the user's choice of another library.

**Why the checks missed it.** The case for another build demanded only that a program without windows runs.

**Fix.** If the library has changed in the very folder that Orrery was built against, `MPI_Init` stops the job and says to build Orrery again. `--mpi-transport open-mpi` goes on without the components. Open MPI's own windows are left out with every build, so making one fails, unless `OMPI_MCA_osc` asks for them.

Refusing every other build was argued against, since running other MPI libraries on their own transports is a documented use. Loading the components anyway [had crashed](mpi-init-crashes-with-another-build-of-the-same-version.md).

**Cost.** Jobs that used to run with a notice now need a rebuild or an option.

**Test.** The case of this name.
