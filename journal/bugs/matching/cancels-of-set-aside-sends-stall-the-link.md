# Cancels of sends that were set aside stalled the link

**How it showed.** A rank was stopped, lost, and came back. It started 300,000 synchronous sends in one of MPI's contexts, and cancelled them before the receiver had acknowledged its return.
Empty messages between two other ranks of those machines then took 721 and 839 ms, against 10 to 30 ms once the return was acknowledged.

**Found by.** A tester of the cap on envelopes.

**Cause.** Each recall walked the messages that were set aside, and moved all that followed its own, within the stream.

**Fix.** Those that lack their payloads are in the order of their tickets, so a recall finds its message by bisection. After the loss of the rank's own agent they are sorted to that end.
It then waits in the `Recaller` for the end of the round, where all gaps are closed in one pass. The longest empty message took 18 ms.

**Cost.** A round with such recalls still moves the messages behind the first of them, once. A sender has up to 512 recalls on their way. An acknowledgement in the same round can let a receive take the message, and that cancel fails, as if it had come later.

**Test.** The case of this name, and `Recalling.SeveralThatAreSetAsideLeaveTheOthersInOrder`.
