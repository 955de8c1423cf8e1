# Two ranks shared a physical core while others were idle

**How it showed.** On a host with hyperthreads and a rank for each physical core, the ranks ran in pairs on half of the cores. Fewer ranks than cores all ran on the first NUMA node.

**Found by.** A model that tried the product on the set-ups of ordinary clusters.

**Cause.** `share_cores` wanted a core for the agent too, and fell back on a list of threads in which siblings stand side by side.

**Fix.** See [choosing cores](../../choosing-cores.md).

**Cost.** Such a machine has no spare core any more, so its agent runs as on a full one.

**Test.** The case, and `Layout.*`.
