# A uprobe on MPI_Waitany crashed the rank

**How it showed.** A rank had a uprobe on `MPI_Waitany` from its start, which is how `perf` and `bpftrace` count calls. It died of SIGILL in that call.

**Found by.** The independent test of the clients and connectors, by a model.

**Cause.** [The preamble for breakpoints](mpi-breakpoint-in-waitany-crashes-the-rank.md) kept only the first byte's meaning. The kernel runs the file's whole first instruction, and went on in the midst of another.

**Fix.** A function's first instruction stays in its place if it is a `push`, an `endbr64` or a load of `rax`, as in every changed function of Debian's two builds. The jump comes behind it, and its effect is taken back before the replacement runs.

**Cost.** A `pop` or a further jump in each such call. A uprobe within the next few instructions, or on another first one, is still not safe.

**Test.** The case of this name.
