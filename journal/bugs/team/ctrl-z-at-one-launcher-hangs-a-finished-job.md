# Ctrl-Z at one launcher hung a finished job

**How it showed.** One of three real machines gets Ctrl-Z. The team goes on without it and finishes, but the two other launchers never exit while it stays suspended, and say nothing. If the same machine is paused whole instead, they exit with 0 after 15 s.

**Found by.** The independent test of the launcher, by a model.

**Cause.** A suspended launcher keeps its link to the hub alive, so the hub gave no verdict, and the others waited for one.

**Why the checks missed it.** The tests of Ctrl-Z had no team.

**Fix.** Under `recover`, a launcher waits for the hub only briefly once the agents have ended the job. They now know all that decides its status.

**Cost.** None.

**Test.** The case of this name.
