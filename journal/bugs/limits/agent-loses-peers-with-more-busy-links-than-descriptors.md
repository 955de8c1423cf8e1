# An agent loses peers when more links are busy than it has descriptors

**How it showed.** An agent has four descriptors left, and its rank sends 4 MB to each of eleven machines over 10 Mbit/s. A send fails with "its machine cannot be reached", after the warning that names `ulimit -n`.
On plain loopback neither 64 small sends nor 16 reads of 1 MB in flight to each peer showed it.

**Found by.** The author of [the parking of idle links](agent-without-descriptors-loses-live-peers.md), a model.

**Cause.** A link that awaits an acknowledgement is never parked, so the others get no descriptor before their first contact's time is over.

**Fix.** None was built. Busy links would have to take turns, and the time of one that waits for its turn could then not count as silence, without delaying the error for a real cut.

**Test.** The case of this name, which is marked as open.
