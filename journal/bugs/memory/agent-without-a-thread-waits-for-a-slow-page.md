# An agent that was refused a thread waited for a slow page

**How it showed.** The user's threads ran out after the job had started. Two ranks of a machine then each had a slow page read, and the agent was killed for its silence.

**Found by.** The developer, from the list of known limits.

**Cause.** [Porters](slow-page-of-one-rank-kills-the-agent.md) were started when all others were busy. If the system refused one, the control thread made the copy itself.

**Fix.** A session can keep only one porter busy, so each gets one as it attaches, when its rank is starting threads too. The porter for pieces of slices starts with the agent. While that is stuck and no other is to be had, the pieces are left to the copy workers.

**Cost.** One sleeping thread in the agent for each endpoint. If the system refuses it even then, the agent does without, as before.

**Test.** The case of this name.
