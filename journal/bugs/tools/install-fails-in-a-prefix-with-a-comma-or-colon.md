# An install with a comma or a colon in its prefix did not work

**How it showed.** With a comma, no program linked, through pkg-config or CMake. With a colon, every `MPI_Init` failed.

**Found by.** A tester of the launcher.

**Cause.** The compiler splits the argument of `-Wl` at commas, and Open MPI splits its path of components at colons.

**Fix.** The linker gets its path through `-Xlinker`. Where the components' path has a colon, Open MPI gets a link to it in the job's folder.
The system's own search paths have no way to escape a colon, so a native program must be built through a symbolic link to such a prefix.

**Cost.** None.

**Test.** `install.comma` and `install.colon`.
