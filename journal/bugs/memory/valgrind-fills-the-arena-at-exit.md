# Valgrind filled the arena at the exit

**How it showed.** A rank under valgrind spun at its exit, and took gigabytes of memory. `--leak-check=no` avoided it. Valgrind also reported a `futex` call on freed memory.

**Found by.** A tester of the client libraries.

**Cause.** The search for leaks reads every page that may be read. The arena is a sparse file of 32 GB there, and reading a hole in it allocates the page. The report came from the check of a buffer, which probed the first word of its page, outside the buffer.

**Fix.** The arena tells valgrind which of its bytes are handed out. The probe takes a word of the buffer. Taking away the right to read the unused part would need no header, but the agent copies directly only while the whole arena has its rights.

**Cost.** The build needs valgrind's header. Without valgrind, each request is a few instructions that do nothing.

**Test.** The case of the same name.
