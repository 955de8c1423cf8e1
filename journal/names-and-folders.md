# Names and folders

**The problem.** `core/protocol/` had 68 files, `transport/` mixed sockets with shared memory, and the classes had names of their own where the field has some.
All further work would touch those files, so the change had to come first, and in one piece.

**What was done.** A script moved the files, and rewrote identifiers, comments, documents and links. It is `tools/rename/rename.py` in the parent of a73a9371, and has the whole mapping.
It left string literals alone, so `simulate --verbose --seeds 400` printed the same 81 MB before and after. The journal keeps its old words. These are the main ones:

| Older pages say | The code says | Older pages say | The code says |
|---|---|---|---|
| `Outbox`, `Inbox`, `Server` | `Sender`, `Receiver`, `Responder` | beat, challenge, echo | heartbeat, ping, pong |
| `Pacer`, `PortWindow` | `CongestionWindow`, `FairShare` | `Herald`, `Card` | `HeartbeatWriter`, `AgentId` |
| `Intake`, `Outlet` | `IngressScheduler`, `EgressScheduler` | `Succession`, `Ending` | `IncarnationOrder`, `Termination` |
| `Gate`, `Hold` | `BackpressureGate`, `Backpressure` | `Tenancy`, `Losses` | `RankLifecycle`, `PeerFailures` |
| verdict, invitation, receipt | NACK, resume frame, slice ACK | estranged, obituary | quarantined, death notice |
| ticket | sequence number | keeper, `Movers` | watchdog, `BulkLanes` |
| `Stint`, `Turn` | `BatchLimit`, `CommandBatch` | census, `Picture` | snapshot, `JobSnapshot` |

**What went wrong.** Rules for parts of identifiers reached too far twice. The verdict of the simulation's checks became a NACK, and the receipt of a message a slice ACK.
Both compiled and passed, so only reading a list of all changed words found them.

**What was left.** "Courier" stays, as users set `ORRERY_COURIERS`. "Fetch" stays, as the frame also asks for eager payloads and reads, which are no grants.
"Forsake" could not become "evict" by script, since the two are different steps today. "Seat", "doom", "lend" and "errand" need their sentences rewritten by hand.
`src/net/` waits for an interface for networks, because today's lanes and connections include the engine.
