# external32 ended the job for a datatype with both long formats

**How it showed.** Packing or writing a struct that has both a `long double` and an `MPI_REAL16` as external32 ended the job with a message, whatever the error handler.

**Found by.** The author of [the conversions](mpi-external32-garbles-long-numbers.md), a model.

**Cause.** Open MPI has one kind of element for both, and a conversion sees only the whole datatype.

**Fix.** Such a call gets a stand-in with the same layout, in which each number of quadruple precision is its 16 bytes in reverse order. That is its external form, so only long doubles are left to convert.
Giving quadruple precision another kind of element was not built, as Open MPI has no spare one of 32 bytes for its complex type.

**Cost.** Each such call builds the stand-in, and moves those numbers byte by byte. Other datatypes pay nothing.

**Test.** The case of this name. It replaces a check that such a datatype is refused.
