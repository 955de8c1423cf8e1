# Choosing cores: hyperthreads, NUMA nodes and quotas

**The problem.** The layout wanted a core for each rank and one for the agent. If the host had too few physical cores for that, it dealt out single
threads in hwloc's order, where siblings stand side by side. So the commonest job, a rank for each physical core, ran in pairs on half of the cores. It knew no NUMA nodes, so a
job that left cores free used one node's memory. And it knew no quotas, so an agent polled on a core whose time the job didn't have.

**The rules now.**

1. Cores are split into threads only if the ranks alone outnumber them.
2. Ranks take first threads before second ones, and the NUMA nodes in turn. What they have taken is then handed out in the host's order, so neighbours by number share a node.
3. A rank of several cores spans two nodes only if no node has room for it.
4. A machine keeps only the spare cores that its share of the quota pays for. With none it is a full machine, whose threads all stay on the ranks' cores, and so within the quota.

**With a rank on each physical core,** the agent could run in three ways.

| Way | Against it |
|---|---|
| It polls on a rank's second thread | It slows that rank for as long as there is traffic, and a step waits for the slowest. Argued. |
| The kernel places it, and nobody polls, as before under `--cores-per-machine` | A waiting rank sleeps after 2 us, so each message pays for two wake-ups. Argued. |
| As on a full machine, over all threads. Chosen. | The agent's threads may run beside their rank and not on its idle sibling, until the kernel moves the rank. |

None of this has been timed. No host here shows hyperthreads or a second node, so the tests describe such hosts to hwloc, and what
sharing a real core or node costs has not been measured.
