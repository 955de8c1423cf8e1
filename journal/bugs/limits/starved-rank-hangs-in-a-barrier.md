# A rank without memory hangs in a barrier

**How it showed.** A rank used up its heap, and was flooded until its reserve was spent. Its barrier did not return. At 1eade504 it did.

**Found by.** The independent test of the last fixes to matching without memory, by a model.

**Likely cause.** A collective's steps are urgent, and so pass [the refusal of new sends](starved-rank-hangs-in-dropping-a-send.md). Their completions lie behind arrivals that the rank has no memory to read.
It came with [the fix that keeps those arrivals](rank-without-memory-loses-confirmed-messages.md), which stays, since the rank lost confirmed messages before it.

**Fix.** None has been tried. The one for [an earlier send](starved-rank-hangs-in-dropping-an-earlier-send.md) should help here too.

**Test.** The case of this name, which is marked as open.
