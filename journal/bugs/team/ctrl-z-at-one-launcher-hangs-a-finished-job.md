# Ctrl z at one launcher hangs a finished job

**How it showed.** One of three real machines gets Ctrl-Z. The team goes on without it and finishes, but the two other launchers never exit while it stays suspended, and say nothing. If the same machine is paused whole instead, they exit with 0 after 15 s.

**Found by.** The independent test of the launcher, by a model.

**Likely cause.** src/launch/machine.cpp: `suspend` stops the ranks, the agent and the job's clock, but the uplink goes on pulsing. So the hub takes the machine neither for gone nor for finished, and gives no verdict. The timer that would end its stragglers is on the clock that stands still.

**Fix.** None has been tried. The finder's idea: Let a suspended real machine's link fall silent, or have it tell the hub, which then counts it as gone after 15 s.

**Test.** The case of this name, which is marked as open.
