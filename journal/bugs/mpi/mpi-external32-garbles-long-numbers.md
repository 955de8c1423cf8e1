# MPI's external32 garbles numbers of 16 bytes

**How it showed.** After [the operators](mpi-reductions-misread-some-datatypes.md) were cured, the other place where Open MPI interprets `MPI_REAL16` was tried. A third, packed by `MPI_Pack_external` and unpacked, came back as another value. So did a `long double`.

**Cause.** Open MPI swaps the bytes and then converts from binary128 to the x87 format, whichever way the data goes. It also has one kind of element for `MPI_REAL16` and `MPI_LONG_DOUBLE`.

**Fix.** `src/mpi/hook/external32.cpp` replaces two entries in the table of conversions. A conversion sees only the whole datatype, so two spare bits in the set of elements, which derived types inherit, say which format it has.
One datatype with both formats [gets a stand-in](mpi-external32-ends-the-job-for-both-long-formats.md). Walking the constructors' arguments instead would take quadratic time for a long indexed type, and was not built.

**Cost.** None outside those conversions.

**Test.** The case of this name. Files with this representation use the same table, but were not tested.
