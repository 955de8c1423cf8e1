# An agent that has run out of descriptors loses live peers

**How it showed.** In a job of twelve machines, one agent was left four descriptors. Its rank sent a word to each other rank in turn, so it needed one link at a time. The sixth send failed with "its machine cannot be reached", after the warning that names `ulimit -n`.

**Found by.** A model that staged the documented limits which had no test.

**Cause.** `TcpNetwork::free_descriptors` gives up lanes, but never an idle control connection. So every further dial fails, until the first contact's time is over.

**Fix.** An agent that is short of descriptors **parks** an eighth of its idle connections at each tick, first those that nothing awaits. It closes each behind an acknowledgement that says so, and neither end dials again until it has a frame, a transfer or a probe.
The streams stay as after any reset. So if that acknowledgement is lost, or crosses a frame, the other end merely makes a new connection.
Refusing a job that can't fit at its start was rejected, since most jobs link only a few of their machines.

**Cost.** None while there are descriptors. Without, a link's next use takes a few ticks, and links that are awaited take turns. Links that are never idle at a tick are not parked, so more of those than descriptors still lose a peer.

**Test.** The case of this name, `ConnectionProgress.AParkedLinkStaysClosedUntilEitherEndHasAUseForIt` and `ConnectionProgress.ACutOfTcpAloneFailsWhatWaitsOnAParkedLink`.
