# pkg-config's flags broke under CMake

**How it showed.** A CMake project that found Orrery by `pkg_check_modules`, and had an `-Xlinker` option of its own, didn't link.

**Found by.** A tester of the operator's tools.

**Cause.** Since [a prefix may have a comma](install-fails-in-a-prefix-with-a-comma-or-colon.md), the search path was given as two words, and CMake dropped the repeated `-Xlinker`.

**Fix.** It is one word, `--for-linker=-rpath=DIR`, which GCC and Clang both take and neither splits.

**Cost.** None.

**Test.** `tests/cases/pkg-config-flags-break-under-cmake`.
