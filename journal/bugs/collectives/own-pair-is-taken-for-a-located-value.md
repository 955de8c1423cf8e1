# Own pair is taken for a located value

**How it showed.** A program that comes from MPI keeps its own `struct { float value; int location; }`, and reduces an array of those with `minimum_location`. That compiles and succeeds, and every second result is wrong, since two pairs are read as one `Located<float>`. It is the program's slip, but a refusal is promised.

**Found by.** The independent test of a user's particle code, by a model.

**Likely cause.** element_of and operator_for (include/orrery/collective_types.hpp) take any type with the members `value` and `location` for a `Located`.

**Fix.** None has been tried. The finder's idea: Recognise `Located<Number>` itself, or assert the size, offset and type of `location`. With a `double` and an `int` the sizes agree, and the padding would decide among equal values.

**Test.** The case of this name, which is marked as open.
