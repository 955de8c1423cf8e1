# A log line took the place of a message's bytes

**How it showed.** A program was started with its standard error closed, and logged as usual. 57 to 95 of 60,000 receives succeeded with the log's text in place of the bytes sent.

**Found by.** A tester of the client libraries.

**Cause.** The arena's file was the library's first descriptor, so it got the number 2. The program's writes went to the start of the arena, where small sends are staged.

**Fix.** Before the library opens anything, it takes the number of each closed standard stream with a descriptor that can be neither read nor written. It does so again for each endpoint and each new agent.
Moving each descriptor upwards afterwards would have left a moment in which another thread could write to it.

**Cost.** A program that closes a standard stream before it joins, and counts on its next `open` to fill that number afterwards, must use `dup2`.

**Test.** `tests/cases/logging-with-stderr-closed-corrupts-messages`.
