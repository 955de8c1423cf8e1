# Cancels behind a kept send stalled other ranks

**How it showed.** Over Orrery, a rank kept the first of 80,000 synchronous sends with one tag, and cancelled the rest. A message of 8 bytes between two other ranks of those machines took up to 55 s. With a million sends the machines lost each other, with no fault.

**Found by.** A tester of [the agents' recalls](mpi-wait-for-a-cancelled-send-needs-its-receiver.md).

**Cause.** Each recall but that of the first in line walked all of its sender's unexpected messages. Any number of recalls could be in the control stream, and all else waited behind them.

**Fix.** A queue's first recall gives it a `TicketIndex`. That takes in the envelopes that were there before only as searches pass them, from both ends, so each is passed once. At most 512 recalls to a machine are unacknowledged, and the others wait at the sender.

**Cost.** The index takes up to 23 B for each envelope in it, until the queue is empty. Each 512 recalls take a round trip. The first recall from the middle of a deep queue, or of a message that has matched meanwhile, indexed up to the whole queue in one step, which [has since been mended](mpi-cancel-amid-a-million-sends-delays-other-ranks.md).

**Test.** The case of the same name, and `ManyRecalls.*` for the window and for recalls in no order.
