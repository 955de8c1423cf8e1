# A block that was stuck in a neighbour's page hid that neighbour's stop

**How it showed.** 4 MB went between two ranks of one machine. One of them had a slow page in its buffer, and was stopped before that had come in. The other's send or receive had no error after 9 s. Between machines it had one after 3.5 s.

**Found by.** A tester of the fixes to the agent.

**Cause.** A transfer within a machine didn't end before its slices had. And a lane took both ends as in use for a whole slice, so the agent couldn't tell that only the stopped rank's memory was in the way.

**Fix.** An abort [recalls the slices](dead-neighbours-stuck-write-lands-after-its-successors.md), and the transfer ends at once. Before each call, a lane says whose memory it may wait for, and learns whether its slice has been recalled.
Only that rank is held up. The other's session is merely kept alive, as the lane may still read from it, for a receive or read that has failed.

One shortcut could wait for the source while it still wrote to the target: the read from ordinary memory straight into the allocator's. It is gone.

**Cost.** A block from ordinary memory into the allocator's now goes through the couriers, or takes two copies without them. A lane takes an uncontended lock up to four more times for each piece.

**Test.** The case of this name, in both directions.
