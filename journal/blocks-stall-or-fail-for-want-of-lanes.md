# Blocks stall or fail for want of lanes

**Promise.** docs/contract.md 5 (B13), and no error between live, connected peers.

**How it shows.** No fault. The hard `ulimit -n` allows every control connection, but few lanes. Each of 16 machines sends eight messages of 100 KB to each other one, with default settings.

| Limit | Outcome |
|---|---|
| 42 | 5.2 to 5.9 s, 3 of 3 |
| 40 | `peer_unreachable` or `group_broken` among live machines, 3 of 3 |
| 64, with a small budget for unexpected payload | 1.6 s, 1 of 1 |
| 1,024 (control) | 130 to 181 ms, 3 of 3 |

**Not a regression, and not new.** The report of `middling-messages-stall-for-want-of-lanes` mentions it for pulls. 64e4309 mends only payloads that may come in the stream (16 KB held), and that bug is now closed.
No list of open bugs or limits has the rest. The agent does have a warning for it. It takes a limit of about four descriptors for each machine or less, so it is unlikely in small jobs.

**Cause.** A pull has no way but a lane. `Network::free_descriptors` breaks, at each tick, the connections of one machine whose lanes have been idle for 0.5 s.

**Found by.** A tester of the core.
