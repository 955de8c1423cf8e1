# The fault guard missed its own fault under valgrind

**How it showed.** Under valgrind, a bad buffer crashed the program instead of giving `bad_buffer`. No release had this.

**Found by.** The developer, in trying [the guard](../../the-fault-guard.md#what-failed) beside other tools. That page has the cause and the fix.

**Cost.** None.

**Test.** The case, which also tries both sanitizers, gfortran and Open MPI.
