# The launcher missed that the user had chosen Orrery

**How it showed.** With `OMPI_MCA_pml=orrery` exported, as for `mpirun`, and no `--mpi-transport`, MPI ran over Orrery, but the launcher said that it did not.
The ranks got the settings of the default path, so `MPI_Win_fence` waited for a stopped rank until the job was ended after 15 s.

**Found by.** A tester of the operator's tools.

**Cause.** The launcher let the variable overrule the option in one direction only.

**Fix.** Where the variable is set, it alone decides.

**Cost.** None.

**Test.** The case of this name.
