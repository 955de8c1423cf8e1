# Failed restart stops a team that has a spare

**How it showed.** Under `recover`, a rank is killed while its program can't be started, as when the file is being rebuilt or that machine's disk has gone. A spare is there to take its place. But the launcher stops the whole job with the status 126, on every machine, and all checkpoints go with it.

**Found by.** The independent test of teams, by a model.

**Likely cause.** src/launch/machine.cpp, Machine::start_rank, calls `fail` under every policy if it can't open a pipe or spawn, also for a restart. So a lack of memory or processes on that one machine should do the same.

**Fix.** None has been tried. The finder's idea: Under `recover`, treat a restart that fails like one more death of the rank. Machine::replace_agent has the same mistake, and should withdraw its machine from the team instead.

**Test.** The case of this name, which is marked as open.
