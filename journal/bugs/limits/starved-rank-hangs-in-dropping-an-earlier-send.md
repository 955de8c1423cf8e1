# A rank without memory hangs in dropping an earlier send

**How it showed.** A rank posted a large send, used up its heap, and was flooded until its reserve was spent. Dropping that send did not return.

**Found by.** The developer, while fixing [the same for a new send](starved-rank-hangs-in-dropping-a-send.md).

**Cause.** The drop waits for the agent's answer, which lies in the ring behind arrivals that the rank has no memory to read.
It came with [the fix that keeps those arrivals](rank-without-memory-loses-confirmed-messages.md). That fix stays, since the rank lost confirmed messages before it.

**Fix.** None has been tried. Completions would have to be taken out of the ring ahead of the arrivals.

**Test.** The case of this name, which is marked as open.
