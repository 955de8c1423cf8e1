# A trace killed the agent at a limit on the size of files

**How it showed.** With `--trace` under `ulimit -f`, an agent died of SIGXFSZ, and then the launcher did.

**Found by.** The audit of 99c9612.

**Cause.** Neither ignored that signal.

**Fix.** Both survive it, so the write fails and the trace ends there. Ranks get the signal back.

**Cost.** None.

**Test.** The case of this name.
