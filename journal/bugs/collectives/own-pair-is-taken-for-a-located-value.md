# A program's own pair was taken for a located value

**How it showed.** A program that comes from MPI keeps its own `struct { float value; int location; }`, and reduces an array of those with `minimum_location`. That compiles and succeeds, and every second result is wrong, since two pairs are read as one `Located<float>`. It is the program's slip, but a refusal is promised.

**Found by.** The independent test of a user's particle code, by a model.

**Cause.** `element_of` and `operator_for` went by the names of the members alone.

**Why the checks missed it.** The tests used only `Located`.

**Fix.** A pair must have the layout of `Located`, or it does not compile. Accepting nothing but `Located` itself was rejected, as that would break programs whose own pairs are right.

**Cost.** A pair of a `double` and an `int` no longer compiles either. Its padding had decided among equal values. Programs that are built already keep the mistake, as it was in a header.

**Test.** The case of this name.
