# Settings that must agree

**The problem.** Each connection had checksums if the agent that dialled it had them. With `ORRERY_CHECKSUM=on` at one machine only, the bytes that
came to that very machine went unchecked, and damaged ones were delivered as success.

**Which settings.** Each use of each of the fourteen was read.

- `checksum` must agree, for that reason.
- `network` must agree. A difference gives no wrong bytes, but each end emulates its half of the path, so the result would be no network at all.
- `unexpected_bytes` looked like a third, because a sender uses its own value to guess when the receiver is flooded. But the receiver's own budget decides what is kept.
- `protocol` is only the sender's proposal. `allow_stopped` is about an agent's own ranks, and is useful on one machine alone.
- The other budgets, `cross_memory`, `couriers`, `give_way`, `metrics` and `trace_folder` never leave their machine.

**Refuse, or take the stricter.** Checking a connection if either end asks would also have kept the bytes right. But two other machines would then talk
unchecked in a job whose user believes that it has checksums, and `network` has no stricter value. So a difference is refused. This was argued, not measured.

**Where.** A check in the handshake alone is enough for the bytes, but the application would see a cut after 5 s, with no reason. Putting the settings into the
agent's identity would have carried them everywhere at once, but also into every heartbeat and notice. So they travel in the job's table, in an address, in the request to
attach and in the launchers' and PMIx's start-up messages, and each is checked where an error can reach the user. The handshake checks last.

The check at attaching was not in the first plan. Programs that share a secret on one host share an agent, which has the settings of whichever came first.
