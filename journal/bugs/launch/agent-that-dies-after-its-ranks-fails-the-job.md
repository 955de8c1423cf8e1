# An agent that died after its ranks failed the job

**How it showed.** Machine 0 had rejoined. Machine 1's rank ended well, and its agent was then killed. Every rank ended with 0, but that launcher exited with 1, and the others with 0 or 1.

**Found by.** A tester of the operator's tools.

**Cause.** An agent was not replaced once its last rank had ended. But without a hub, the agents are all that tell the machines how the job has ended.

**Fix.** It is replaced then too, unless it has already told of the job's end. The successor is told how each rank has ended, and of any output that was lost.

**Cost.** If the other agents have just exited, the successor takes a lease to find that out.

**Test.** `tests/cases/agent-that-dies-after-its-ranks-fails-the-job`.
