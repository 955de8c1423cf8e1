# The install failed in a prefix with a space

**How it showed.** `make install PREFIX="/some/my apps"` ended with the usage text of CMake.

**Found by.** A tester of the operator's tools.

**Cause.** The Makefile did not quote the prefix.

**Fix.** It does, and expands a leading `~/` itself.

**Cost.** None.

**Test.** `tests/cases/install-fails-in-a-prefix-with-a-space`.
