# A lone team no longer outlived its agent

**How it showed.** A team of one process ran without a launcher, and its agent was killed. It waited out its patience and ended with `no_quorum`, where it used to go back to its checkpoint at once.

**Found by.** The independent test of a fix, by a model.

**Cause.** [That fix](program-that-drops-the-secret-loses-its-checkpoint.md) opened each endpoint at the join's agent. `Endpoint::open` had started another if that one was gone.

**Fix.** If the agent has gone and there is no `orrery run` to replace it, the team finds or starts one as `Endpoint::open` does.

**Cost.** From then on, the team's thread reads the environment for each generation.

**Test.** The case of this name.
