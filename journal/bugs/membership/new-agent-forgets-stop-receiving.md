# A new agent forgot `stop_receiving`

**How it showed.** A rank called `Endpoint::stop_receiving`, and its agent was killed and replaced. The rank's next receive and a peer's send to it both succeeded.
A receive with no sender waited, and so did a peer's large send. If the agent stayed, all of them failed at once.

**Found by.** A tester of the latest fixes.

**Cause.** Only the agent kept that state, and the session didn't tell the next one. A call between two agents told neither.

**Fix.** The session remembers the call, and repeats it as its first command to each new agent. That left [a moment before the command](stop-receiving-lapses-while-a-new-agent-starts.md).

**Cost.** None.

**Test.** `tests/cases/new-agent-forgets-stop-receiving`.
