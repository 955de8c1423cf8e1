# A program that dropped the secret lost its checkpoint

**How it showed.** After its team had begun, a program unset `ORRERY_SECRET`. It worked and confirmed checkpoints as ever. At the first loss no survivor could vote, so the team ended with `no_quorum`, and its confirmed checkpoint was gone.

**Found by.** The independent test of the operator's tools, by a model.

**Cause.** Each generation opens an endpoint, and that read the agent's name, the secret and the settings from the environment again.

**Fix.** A team opens its endpoints with the placement and the settings of its join, by `Session::open_sibling`. A watchdog that attaches to a new agent also read two things from the environment, and now has them from the opening. `Endpoint::open` still reads it, on its caller's thread.

**Cost.** A setting that a program changes after `Team::join` no longer reaches later generations.

**Test.** The case of this name.
