# A bad buffer destroyed a confirmed message

**How it showed.** A receive whose buffer went bad after 8 KB failed with `bad_buffer`, and the mended call got the sender's next message. A sender whose message was being
fetched was told `bad_buffer` itself. `Claim::receive` lost its message to any bad buffer.

**Found by.** The audit of 99c9612.

**Cause.** The library checked only the 8 KB that it may copy itself. The agent found the rest bad after it had taken the message out of matching.

**Fix.** The library checks the whole buffer, before anything is posted, and so for every protocol. It asks the kernel's map of the process, which touches no page:
faulting in a gigabyte for a short message would be a surprise. Sends, reads, writes and regions get the same check, and a claim outlasts a receive that is refused.

A buffer can still go bad after its post, or lie past the end of a mapped file. So the agent writes a payload of over 8 KB before it lets the message go, and leaves it to the
next receive if that fails. A message that is being fetched can't go back, as later ones may have matched meanwhile. It fails at both ends, at the sender with `cancelled`.

**Cost.** One more system call for each buffer of over 8 KB, and one descriptor for each endpoint. Before Linux 6.11, up to 256 KB are faulted in instead, and a longer buffer costs
reading `/proc/self/maps`. A receive is now refused for a bad part that its message would not have reached.

**Test.** `BadInput.AReceiveThatIsMendedGetsTheSameMessage`, `BadInput.ABufferThatIsBadInTheMiddleIsRefused`, `BadBuffer.*` for the agent's part, and the case of this name.
The simulation no longer accepts `bad_buffer` for a sender whose buffer is good. Two tests of the agent's part made their holes before the post, and now make them after it.
