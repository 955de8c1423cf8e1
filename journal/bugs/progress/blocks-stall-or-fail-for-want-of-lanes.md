# Blocks stall or fail for want of lanes

**Promise.** docs/contract.md 5 (B13), and no error between live, connected peers.

**How it showed.** No fault. The hard `ulimit -n` allows every control connection, but few lanes. Each of 16 machines sends eight messages of 100 KB to each other one, with default settings.

| Limit | Outcome |
|---|---|
| 42 | 5.2 to 5.9 s, 3 of 3 |
| 40 | `peer_unreachable` or `group_broken` among live machines, 3 of 3 |
| 64, with a small budget for unexpected payload | 1.6 s, 1 of 1 |
| 1,024 (control) | 130 to 181 ms, 3 of 3 |

**Found by.** A tester of the core.

**Cause.** A pull had no way but a lane, and lanes took the descriptors that control connections needed. `Network::free_descriptors` only closed lanes that had been idle for 0.5 s, those of one machine in a tick.

**Fix.** If closing idle lanes doesn't end a shortage within two ticks, the agent gives up all its lanes to other machines, and warns of `ulimit -n`. Until 10 s after the last shortage it fetches every slice in the control stream,
in pieces of 64 KB. It refuses others' fetches for a lane with `lacks_lanes`, and they fetch that transfer in the stream too. With limits of 42 and 40, the case now takes about 130 ms.
An agent that can't even have a control connection to each of its peers still loses some, after the same warning.

**Cost.** A flag in the data frame. Such an agent replaces its connections once in each shortage, and its control thread copies the blocks.

**Test.** The case, and `ConnectionProgress.BlocksComeInTheStreamIfEitherEndLacksLanes`.
