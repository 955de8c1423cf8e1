# A rank without memory hangs in a barrier

**How it showed.** A rank used up its heap, and was flooded until its reserve was spent. Its barrier did not return. At 1eade504 it did.

**Found by.** The independent test of the last fixes to matching without memory, by a model.

**Cause.** A collective's steps are urgent, and so pass [the refusal of new sends](starved-rank-hangs-in-dropping-a-send.md). Their completions lie behind arrivals that the rank has no memory to read.
It came with [the fix that keeps those arrivals](rank-without-memory-loses-confirmed-messages.md), which stays, since the rank lost confirmed messages before it.

**Fix.** Its sends end by [previews](starved-rank-hangs-in-dropping-an-earlier-send.md). Its receives can't, as their messages must not pass older ones. So once the reader has starved for 3 s, every receive that has no message fails with `system`.
To fail them at once was rejected, since a short shortage would then break groups that outlast it today.

**Cost.** A receive that would have outlasted a longer shortage has to be posted again. Its message stays.

**Test.** The case of this name, and `starved-rank-hangs-behind-a-full-ring`.
