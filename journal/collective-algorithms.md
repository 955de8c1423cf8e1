# The collectives' algorithms

**The problem.** A long allreduce sent all its values in every round, and needed a copy of them. A broadcast and an allgather ignored the machines. [docs/collectives.md](../docs/collectives.md#the-algorithms) lists what replaced them.

The lengths at which one algorithm gives way to another were argued, and not yet measured.
