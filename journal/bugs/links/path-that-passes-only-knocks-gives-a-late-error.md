# A path that passes only knocks gives a late error

**How it showed.** A firewall drops all that follows the first 3 KB of each connection between two machines. A message neither arrives nor fails within 5 s.

**Found by.** The review of the changed documents, by a model.

**Cause.** Knocks pass, and each one that is answered gives the link more time, up to 15 s.

**Fix.** None. Before there were knocks, the error came after 3.1 s. They stay, since [the false losses](../membership/incast-on-a-slow-port-loses-live-senders.md) that they cure need no fault at all. To both ends this path looks like a full queue that lets a packet through now and then. The independent test of the knocks, by a model, found it too. With heartbeats also cut for 1.3 s in every 8, its send had not ended after 58 s, in one run: by reading, each silence moves `Stall::silent_at`, from which the 15 s count.

**Cost.** None.

**Test.** The case of this name, which is expected to fail.
