# A dropped send vanished, and its receive took the next message

**How it showed.** A rank dropped a large send at its first contact with a machine, and sent another with the same tag. The receive for the first got the second.

**Found by.** The audit of 99c9612.

**Cause.** An abandoned send that was still in its line was thrown away when its turn came. So was one that came back from a receiver at the cap on envelopes,
within a machine too. The receiver heard nothing in either case. The simulation's check of order excused a hole that was the sender's own doing.

**Fix.** The request ends as before, but the envelope keeps its place, and goes out as a request to send with nothing behind it. Its receive fails with
`message_withdrawn`. It ends early only with a loss or a leave, of which the receiver is told. An empty message has nothing to withdraw, and is delivered.

**Cost.** A dropped send takes an envelope at the receiver until it is matched, as it always did if it had left already.

**Test.** `Abandoning.*` drops a send at first contact, on its way to a receiver at the cap, and in a line that is held, on one machine and between two. The case
of this name uses real processes. The simulation drops one send in 25 at once, and the excuse is gone from its check.
