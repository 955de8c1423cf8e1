# A block was late beside an outage's backlog

**How it showed.** In the simulation at 1 Gbit/s, six blocks of 4 MB wait out a cut or a pause between machines 0 and 1. A block between 0 and 2 that starts after it takes 191 to 196 ms, with a bound of 117.

**Found by.** The developer, in search of why one block of 4 MB in `full/fetching-ahead` had taken 146 ms, with a bound of 128. That bound means that it ideally had its link almost to itself, and the job has cuts and pauses of 2 s.
**That block's record is gone, so this is not proven to be its cause.** The hosts that were at hand lost a fifth to a third of their time to the hypervisor, and their traces showed only that.

**Cause.** Machines share a port by their numbers of transfers, so the newcomer got a seventh. Ideally the six had ended long before, so its bound allows for none of them.

**Fix.** For 1 s after a machine's answers were held up, or after the agent's own pause, the transfers from that machine count as one. Promise 5 sets them apart for 2 s.

| The outage lasts | 0.2 s | 0.4 to 1.95 s |
|---|---|---|
| The newcomer's time over its bound | 1.53 to 1.67 | 0.68 to 0.98, from 1.63 to 1.67 at 1.5 s |

**What is left.** An outage of under 0.3 s is not noticed, nor is one on a link with a round trip of 50 ms or more. The backlogs of many machines still take a share each. So does [a stopped rank's](block-is-late-beside-a-stopped-ranks-backlog.md), for each block.

**Cost.** The backlog ends later by what the others gain.

**Test.** `Fairness.ABlockPassesTheBacklogOfACut` and `Fairness.ABlockPassesTheBacklogOfAPause`.
