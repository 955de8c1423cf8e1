# Slurm's SIGTERM killed an agent that ranks had started

**How it showed.** Ranks under `srun` handled SIGTERM by agreeing on a last step. Slurm sent it to every process of the step, so they got `agent_lost`, and wrote no checkpoint.

**Found by.** A tester of the operator's tools.

**Cause.** Only an agent of `orrery run` ignored the signals that end a job.

**Fix.** Every agent ignores them. One without a launcher ends after its ranks, as before.

**Cost.** It takes SIGKILL to end such an agent by hand.

**Test.** The case of this name. A rank that adopts orphans stands in for Slurm's tracking by control group.
