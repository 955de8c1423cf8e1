# MPI: rank is lost to messages but not to windows

**How it showed.** After a stop of about 3.5 s, a rank can be lost for good to messages and collectives, while windows never lose it. Its puts and flushes go on succeeding, and change the memory of a rank that has been told of the loss. Fences succeed too. The opposite split happens as well.

**Found by.** The independent test of suspected and documented bugs, by a model.

**Likely cause.** The windows have an endpoint of their own (src/mpi/osc/exchange.cpp, `Exchange::open`), whose silence the agent judges by itself. `Exchange::take_events` and `Peers::take_losses` (src/mpi/pml/peers.cpp) don't tell each other.

**Fix.** None has been tried. The finder's idea: Have each pass its losses to the other, its own among them. Or let the agent judge a process, and not each of its endpoints. See mpi-lost-rank-stores-after-a-receive-has-reported-it, which needs the first.

**Test.** The case of this name, which is marked as open.
