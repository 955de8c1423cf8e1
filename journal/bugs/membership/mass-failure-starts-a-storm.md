# A mass failure started a storm of datagrams

**How it showed.** A quarter of 500 machines of eight ranks froze at once. The survivors' datagrams rose from 100 a second each to about 8,000 and stayed there, and live ranks lost each other tens of thousands of times.

**Found by.** A run at the first user's size on one host of 32 cores.

**Cause.** Every agent pinged every suspect about twenty times, with no limit, and each false suspicion was further news. Under that load agents also read heartbeats with a stale clock, which made clocks skip ahead and end leases.

**Fix.** Limits on each kind of datagram, gossip when one is reached, returns without a link, and a reading of the clock for each datagram. [The design page](../../surviving-a-mass-failure.md) has the options and their numbers.

**Cost.** Eight bytes in a heartbeat, and eight of memory for each machine of a large job. In a job of over 256 machines, one machine's pause of a second turns gossip on for 4 s.

**Test.** `tests/cases/membership/mass-failure-starts-a-storm`, and the tests `MassFailure`, `LivenessGossip`, `LocalHealth` and `UnhurriedHeartbeats.NoPongOfABurstCarriesATimeFromBeforeItsPing`.
