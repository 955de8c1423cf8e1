# The agent aborted when it couldn't print a warning

**How it showed.** The metrics port was taken, and standard error was a file on a full disk, or a pipe whose reader had gone. The job ended with 134.

**Found by.** The audit of 99c9612.

**Cause.** `fmt::print` throws when its write fails, and nothing caught that.

**Fix.** `agent::warn` ignores errors, and [doesn't wait](../launch/stalled-stderr-freezes-a-warning-agent.md) either.

**Cost.** None. The example `hello` now prints "heard" for "got", as the README's program does. The case counts that word, and so could never have held.

**Test.** `tests/cases/agent-aborts-when-it-cannot-print-a-warning`.
