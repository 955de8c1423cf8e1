# A rank without memory hangs in dropping an earlier send

**How it showed.** A rank posted a large send, used up its heap, and was flooded until its reserve was spent. Dropping that send did not return.

**Found by.** The developer, while fixing [the same for a new send](starved-rank-hangs-in-dropping-a-send.md).

**Cause.** The drop waits for the agent's answer, which lies in the ring behind arrivals that the rank has no memory to read.
It came with [the fix that keeps those arrivals](rank-without-memory-loses-confirmed-messages.md). That fix stays, since the rank lost confirmed messages before it.

**Fix.** A starved reader takes previews: it looks past the arrivals for completions, for payloads that a matched receive waits for, and for transfers through pair rings, which it leaves to the agent.
To search the ring alone was the first idea, but a full ring leaves the answer with the agent. So the agent copies those records of its backlog into a ring of their own. All stay in their places too, and the reader knows them again by their positions.

An error for a lost peer would pass that peer's event, for which a program may then wait. It is given as `system` instead.

**Cost.** One comparison for each report, and 1.3 MB of untouched addresses in each channel, whose layout has changed.

**Test.** The case of this name, and `starved-rank-hangs-behind-a-full-ring`. No test has a payload notice or a pull among the previews.
