# A view at the current displacement overwrote a file

**How it showed.** With no fault, a program wrote four sections of a sequential file, each after `MPI_File_set_view` with `MPI_DISPLACEMENT_CURRENT`. Every call succeeded,
and the second and third sections were overwritten, on both paths. Open MPI's `ompio` does the same under `mpirun`, and its ROMIO gets it right.

**Found by.** A tester of the latest fixes to MPI and the tools.

**Cause.** Open MPI takes the shared pointer for the displacement, though that counts from the present view's start, and leaves out its holes. Orrery's own call repeated that.
On the default path a member also looked at the pointer before a slower one had moved it.

**Fix.** `src/mpi/io/displacement.cpp` waits for all members, and turns the pointer into a byte of the file. Orrery's component for files is now chosen on the default path too.

**Cost.** That call has one more barrier and a reduction. That was not timed.

**Test.** `tests/cases/mpi-current-displacement-overwrites-a-file`.
