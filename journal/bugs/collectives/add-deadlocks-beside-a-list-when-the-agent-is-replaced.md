# An `add` deadlocked beside a list of accesses when the agent was replaced

**How it showed.** A thread waited in `add`, and never returned. It takes an unfinished list whose posted accesses have all succeeded, and that no thread advances until the agent has been replaced.

**Found by.** A review of the code, by a model. The case shows it with a slow operator and a slow signal handler.

**Cause.** `add` waits for the agent with the membership's mutex held, and a waiting thread advances tasks. The list's next post found a new agent, and took that mutex to tell it of the members. Collectives had a way of their own around this.

**Fix.** No task tells a new agent of members. Its post is refused, and the list fails with `agent_lost`, as it would have with an access in flight. The start of a list does the telling.

The same review suspected that a queued collective which is dropped sends no farewell. The others find out by asking: in a warm group of four, all had their error at once between machines, and after 267 ms in a segment.

**Cost.** None.

**Test.** The case of this name.
