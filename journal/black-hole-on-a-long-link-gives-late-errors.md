# A black hole on a long link gives late errors

**Promise.** docs/contract.md 4: errors within 5 s (B12, C18). docs/architecture.md lists a path that drops large packets among the faults that are found.

**How it shows.** Two machines, blocks sent one after the other. The path then drops every packet of over 1,000 bytes for good. Time until the last error, in s, one run each:

| Round trip | 30 KB | 200 KB | 1 MB | 8 MB |
|---|---|---|---|---|
| 20 ms | | 3.5 | 3.6 | 3.6 |
| 60 ms | | 3.3 | 4.4 | **5.3** |
| 100 ms | 3.8 | 3.8 | **5.3, 6.4** | **6.7** |
| 150 ms | | 4.5 | **19.3** | **19.4** |
| 200 ms | 4.5 | **19.3** | **19.2, 19.9, 20.9** | **19.6** |

**Cause.** Read from the code, not traced. `BlackHoleWatch` gives a new connection a fixed second to get stuck, and `Links::watch_lanes` replaces a stuck lane after a fixed second.
On such a link the handshakes of the connection and its lanes take longer, so no evidence adds up. Only the 15 s of `Puller::watch_lanes` end the link.

It is older than the longer patience for slow connections: the agent of 6d3e986 gave 6.4 to 6.6 s at 100 ms and 18.7 to 20.3 s at 150 and 200 ms, 6 of 6.

**Found by.** A tester of the links.

**Still open.** No fix has been tried yet.

**Test.** The case of this name, which is expected to fail.
