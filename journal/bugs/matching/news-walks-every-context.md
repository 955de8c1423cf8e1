# News about a peer walked every context

**How it showed.** A rank had a receive or a wildcard for a live peer in each of 20,000 contexts, and 63 other ranks died. In the simulation, on a busy host, that took 4.6 and 7.8 s of the agent's time, at 70 to 120 ms for each death.
The time grows with the contexts, so with a million a single death would outlast the agent's lease.

**Found by.** The developer, while fixing [a wide cut](../links/wide-cut-freezes-a-busy-agent.md).

**Cause.** Each leave, loss and reunion looked into every context of every endpoint.

**Fix.** A `ContextIndex` lists contexts under the peers that they concern, and news looks only at those. A match takes nothing out of the index. Entries without a reason go once they outnumber the others, or with their context.

**Cost.** Nothing for an endpoint's first 64 contexts, which are still walked. In any further one, each waiting receive or message costs a lookup or two, and each peer some 60 B.

**Test.** The case of this name. `ManyContexts.*` shows that the index misses nothing.
