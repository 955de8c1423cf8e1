# An agent that has run out of descriptors loses live peers

**How it showed.** In a job of twelve machines, one agent was left four descriptors. Its rank sent a word to each other rank in turn, so it needed one link at a time. The sixth send failed with "its machine cannot be reached", after the warning that names `ulimit -n`.

**Found by.** A model that staged the documented limits which had no test.

**Cause.** `TcpNetwork::free_descriptors` gives up lanes, but never an idle control connection. So every further dial fails, until the first contact's time is over.

**Fix.** None was written. The agent would have to park an idle link: close its connection, keep its streams, and have the other end neither dial again nor take that for a fault. That is a new state of links, and a change of the wire.

**Test.** The case of this name, which is marked as open. It holds with 200 descriptors left.
