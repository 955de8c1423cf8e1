# An agent that was killed after a rank's leave failed wildcards in a large job

**How it showed.** On 66 simulated machines, an agent was killed and replaced as soon as its rank's leave had succeeded. 18 of the other 65 ranks had their wildcards fail, in each of four runs.

**Found by.** The developer, while fixing [the same for further endpoints](agent-killed-after-a-leave-fails-wildcards-in-a-large-job.md).

**Cause.** The successor was met before the news of the leave had come, and its pongs told only of further endpoints.

**Fix.** They also tell of the ranks that the ledger has as left, unless a start of that rank has died. Those notices are about the predecessor, so nothing takes them for news of the successor's own ranks. Machines of other jobs don't get them.

**Cost.** Until it has a link, a successor's pong has one more notice for each 16 slots with such a rank. By reading, the race remains if two agents in a row die within the time that the news takes, or if the further endpoints' runs fill the pong.

**Test.** `LeaveInALargeJob.FailsNoWildcardIfItsAgentIsReplacedAtOnce`.
