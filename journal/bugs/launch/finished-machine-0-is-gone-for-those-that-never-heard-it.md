# Machine 0 is switched off after ending well, and other launchers fail

**How it showed.** In a job of 70 real machines under `continue`, machine 0's rank ends with 0, and that machine is switched off 3 s later. All other ranks end with 0 too. A few launchers exit with 0. The rest say "machine 0 is gone", and exit with 1. With just six machines, one launcher does so in some runs.

**Found by.** The independent test of the operator's tools, by a model.

**Cause.** src/core/membership/termination.cpp: after a roll call, `outcome` goes by `machine.finished`, which only that machine's own heartbeats set. Those have reached only the machines that were in touch with it, such as its neighbours, a power of two away. The hub, which would vouch for it, is gone.

**Fix.** A farewell says whether its sender knows that every machine has finished, and the receiver takes its word, unless the machine that it misses has rejoined. That needs one machine that has heard from all the lost ones. If machine 0 and a distant one both go after finishing, there may be none, and the status is then 1.

**Cost.** One bit of the heartbeat, which changes the wire.

**Test.** The case of this name, which fails without the fix.
