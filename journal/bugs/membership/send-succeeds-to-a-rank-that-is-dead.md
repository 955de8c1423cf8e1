# Sends succeeded to a rank that was dead

**How it showed.** A rank died while its agent was paused. Sends that were posted after its process had ended succeeded when the agent woke. This was first seen in
[the redesign](../../matching-in-the-rank.md), whose fix is taken over here.

**Found by.** The developer of [the redesign](../../matching-in-the-rank.md).

**Cause.** The agent heard of a death by an event on a descriptor, and served commands and streams in no order with that.

**Fix.** The keeper ties a word of the channel to its thread's robust list, so the kernel marks it as the process begins to die. The core looks at that word before it accepts a message or an access for the rank.
What it refuses waits for the news of the death, as before.

**Cost.** One load for each message and access, and one word in the channel. Where the kernel refuses the list, the old order remains.

**Test.** `Outbox.ASendToADeadRankFailsThoughItsAgentHasNotYetHeardOfTheDeath`, and the case of this name.
