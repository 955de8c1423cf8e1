# A replaced agent forgets that last work was lost

**How it showed.** A team has finished, and machine 0 is killed amid its rank's last work, which is never done. Six seconds later, when all know of that, machine 1's agent is killed and replaced. Machine 1's launcher says nothing of the loss and exits with 0, while machine 2's exits with 1.

**Found by.** The independent test of the operator's tools, by a model.

**Cause.** src/core/membership/termination.cpp: `at_last_work_` comes only from the lost machine's own heartbeats, and dies with the agent. It goes into `job_status`, which others pass on, only if that very machine rejoins. With machine 0 the hub is gone too, which would have told of it.

**Fix.** [The farewells](large-job-hides-lost-last-work.md) tell the new agent. Since there may be no other machine, an agent also tells its launcher as soon as such a machine is lost, and the launcher keeps that across a replacement. It counts only if some machine is still missing at the end. An agent that dies within the 3 s that it needs to notice the loss, with no other witness, still forgets.

**Cost.** A flag in the launcher, and a pass over the machines at their last work whenever the agent works out its news. The time was not measured.

**Test.** The case of this name, which fails without the fix.
