# A burst in the stream is late beside blocks

**How it showed.** At 1 Gbit/s, with sockets that take 16 KB, a machine sends three blocks, and 1 MB of small pipelined messages to a fourth machine. They take up to 2.1 times their bound.

**Found by.** The developer, while fixing [a related bug](fetch-waits-behind-payloads-in-the-stream.md).

**Cause.** The blocks keep a queue of 3 ms at the port, and the control stream carries one socketful in each pass through it, which is 5 MB/s. Slices give way only to the stream that goes to the same machine.

**Why it is open.** Sending such payloads by the lanes [lost live machines that had few descriptors](middling-messages-stall-for-want-of-lanes.md), and here no lane is up that they could use. If slices gave way to every stream that
is behind, one slow machine would hold up the blocks for all others. That was argued, and not built.

**Test.** The case, which is expected to fail.
