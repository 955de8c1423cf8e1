# A killed agent was not blamed

**How it showed.** Under `stop`, the agent of one of two machines of 8 ranks was killed. Its ranks got an error and exited with 9. In 18 of 60 jobs the launcher named one of them, and exited with 9. No line said that the agent had died.

**Found by.** A tester of the operator's tools.

**Cause.** Ranks see the agent's socket close, and one can be reaped before the agent. A machine that was stopping ignored its agent's death, since it ends the agent itself. And the death dated from the reaping, so a rank of another machine could come first.

**Fix.** When a stop begins, the launcher asks the kernel whether the agent has begun to end. If so, it waits up to 2 s for the agent's status before it tells the hub that it has told all. Under `stop`, an agent's death dates from its last pulse, or from the last departure that it told of.

**Cost.** An agent that is killed just after a rank of another machine has failed, and before the order to stop arrives, may be blamed though it came up to a quarter of a second later.

**Test.** `tests/cases/killed-agent-is-not-blamed`.
