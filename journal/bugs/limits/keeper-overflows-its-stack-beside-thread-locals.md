# The keeper overflowed its stack beside thread-local variables

**How it showed.** A program with a little under 256 KB of thread-local variables crashed as it joined.

**Found by.** The audit of 99c9612.

**Cause.** The C library takes those variables out of every thread's stack, and left the library's threads a page or so.

**Fix.** A stack is 256 KB plus the thread-local segments of all loaded modules.

**Cost.** None.

**Test.** The case of this name.
