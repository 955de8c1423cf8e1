# A young agent lost another job in a harmless cut

**How it showed.** An agent had been replaced 3 s ago. An endpoint of another job sent it a first message during a one-way cut of 0.8 s, and the send failed with `peer_unreachable`.

**Found by.** The audit of 99c9612.

**Cause.** In its first 3.5 s, a restarted agent dates the lease on a machine that it has not yet heard from its own start, since that machine's roster has been due since then. It did so for a stranger that asked for a connection too, whose lease then had only what was left of the 3.5 s.

**Fix.** The lease is dated back only for a machine of the agent's own job. Those have all been challenged since its start.

**Cost.** None.

**Test.** The case, which is scripted in the simulated world.
