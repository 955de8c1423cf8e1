# MPI gets from many origins fill their target's memory

**How it showed.** Many ranks each get a few MB with a vector type from one rank, through a port of 1 Gbit/s. The target copies out the answers as fast as the requests come, some 6 MB for each origin, and no budget bounds that. Among 4,000 ranks it would be over 20 GB.

**Found by.** The independent test of stress and long jobs, by a model.

**Likely cause.** src/mpi/osc/exchange.cpp, `Exchange::send`: once the budget for buffer-only sends is full, a parcel becomes a departure that keeps its own bytes. Only each origin limits what it has asked for.

**Fix.** None has been tried. The finder's idea: While the departures pass a limit, have `Target::access` keep the records that fetch, and those behind them, instead of their answers.

**Test.** The case of this name, which is marked as open.
