# Dropped sends filled the agent

**How it showed.** Read from the code, and then staged. A rank sent to one that was at its cap on envelopes, and dropped each request. Nothing limited the envelopes that its agent kept.

**Found by.** The developer, while fixing a related bug.

**Cause.** Requests limit what waits in a line. A dropped send gives its request back at once, but [keeps its place](dropped-send-vanishes-and-its-receive-takes-the-next.md).

**Fix.** The agent counts them for each endpoint, and writes the count into the channel at each tick. From 2^21 on, the library refuses sends with `try_again`. It must be the library: a send that the
agent refused would leave a hole among later ones, and a drop that waited for room might never return.

**Cost.** One word in the channel, and a look at it in each send.

**Test.** `Abandoning.IsCountedUntilItHasArrivedOrItsReceiverIsGone`, and `tests/cases/dropped-sends-fill-the-agent`.
