# A launcher inside another's job crashed an MPI program

**How it showed.** `orrery run -- orrery run --machines 2 -- ./mpi_app` aborted with 17, as the ranks could not reach each other. Inside a job of two machines, and without root,
a job of two machines with two ranks each died of SIGSEGV in 6 runs of 6. The inner `--mpi-transport orrery` was ignored.

**Found by.** A tester of the operator's tools.

**Cause.** The inner launcher took the outer one's `OMPI_MCA_*` variables for the user's, which win. `btl=self,vader` left out TCP, and `btl_vader_backing_directory` gave all simulated machines one folder for their segments.

**Fix.** A launcher lists what it has set in `ORRERY_MPI_CHOICES`. An inner one drops each variable that still has the listed value.

**Cost.** Ranks get one more variable, of about 1 KB. A script that sets a variable to the very value that the outer launcher gave it loses it too.

**Test.** The case of this name.
