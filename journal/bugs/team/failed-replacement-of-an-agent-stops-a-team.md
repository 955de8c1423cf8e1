# An agent that could not be replaced stopped its whole team

**How it showed.** Under `recover`, one real machine's agent dies while its file can't be run there, as when that machine's disk has gone or Orrery is being installed again. Its launcher stops the job on every machine, although the others are sound and have a spare. The confirmed checkpoint is lost.

**Found by.** The independent test of the launcher, by a model.

**Cause.** `Machine::replace_agent` stopped the job under every policy if it could not start the agent.

**Why the checks missed it.** No test let a start fail under `recover`.

**Fix.** The machine withdraws from the team. So does one whose agent is taken for an older start, which had the same mistake and has no test under this policy.

**Cost.** None.

**Test.** The case of this name.
