# The README's program aborted without a reason

**How it showed.** With a misspelt setting, `hello.cpp` ended with "Bad expected access".

**Found by.** The audit of 99c9612.

**Cause.** It called `.value()` on the result of joining, and docs/from-mpi.md taught the same.

**Fix.** Both look at the result, and the program prints its message.

**Cost.** None.

**Test.** The case of this name.
