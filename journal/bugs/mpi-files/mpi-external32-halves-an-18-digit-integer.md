# external32 halved an integer of 18 digits

**How it showed.** A number of the type from `MPI_Type_create_f90_integer(18)` lost its upper half in a file, and in `MPI_Pack_external`, with no error.

**Found by.** The independent test of the fixes to MPI, by a model.

**Cause.** Open MPI makes that type from a long, which has 4 B in `external32`. MPI gives it 8.

**Why the checks missed it.** No test converted a type from that constructor.

**Fix.** The type's description gets a 64-bit integer as it is made. Reductions and `MPI_Get_elements` still work with it. `MPI_LONG_LONG`, `MPI_AINT`, `MPI_OFFSET` and `MPI_COUNT` were tried too, and keep all their bits.

**Cost.** A file that an earlier version wrote with this type has 4 B for each number. Read it as `MPI_INTEGER4`.

**Test.** The case of this name.
