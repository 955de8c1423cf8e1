# Guarding the PMIx port

**The problem.** Each machine's PMIx server listens on a loopback TCP port. In libpmix 4.2.2, the "native" credential over TCP is a user id that the client itself
writes, and the server reads each new connection's first message with a blocking call on its only thread. The only other thing that a client has to know is the namespace,
which was the job's id, and the metrics give that to anybody. So another local user could abort a job, and one silent connection stalled `MPI_Init`.

**Options.** Only the last two were built.

- **Take the job id out of the metrics.** Dashboards need it, and the stall would remain.
- **Refuse in the `client_connected` upcall.** It comes after the blocking read, and doesn't say which socket it is about.
- **Another security module, or a Unix socket.** MUNGE needs a daemon, and doesn't cure the stall. This libpmix no longer has a transport over Unix sockets.
- **A proxy in front of the port.** The real port would still be open to all.
- **Derive the namespace from the secret (kept).** That stops the abort, but not the stall, and leaves libpmix's parser exposed.
- **Filter in `accept` (kept).** The `orrery` program defines `accept`, so libpmix calls ours. It asks the kernel, through `sock_diag`, who holds the other end, and closes the
  connection unless that is the same user. This relies on libpmix calling the C library's `accept` and going on after `EAGAIN`, which the tests would notice.

**A trap.** The kernel can report a closed socket as root's. An intruder could write a whole attack, close, and pass for root against root's job. So the other end must still be open.

**Silent connections of the job's own user,** such as a monitoring probe, pass that filter. `TCP_DEFER_ACCEPT` keeps them in the kernel until they speak, and the program defines `listen`
as well in order to set it. Held connections fill the queue of half-open ones, which would let any user block the port on a host without SYN cookies. There the option is left off.

The tests use a real libpmix client that runs as another user, lies about its id, and has all of a rank's PMIx variables. Before the change it aborted the job.

## Every guard in detail

[The manual](../docs/security.md) keeps the outline of this table.

### What is protected

| From whom | What stops them |
|---|---|
| Someone who can reach an agent's port | A TCP connection is used only after both sides have proved the secret over fresh nonces (keyed BLAKE2b, from libsodium), so a recording is useless. A caller without the secret gets no proof to test guesses on. Each datagram carries such a proof, and a replayed one can't prolong a lease. Nothing else is parsed before that. |
| Someone who poses as an agent or as the meeting point | The dialler checks the acceptor's proof before it says who it is. That proof [covers who gives it, and where](../docs/wire.md#the-handshake), so one that is relayed from a real member is refused. |
| Someone who floods | At most 2,048 unproved connections are kept, for 10 s, and a new one pushes out the oldest. The local socket keeps 1,024, and the meeting point 512. Datagrams are read in bounded batches. |
| Another user of the machine | The local socket checks the other process's user, both ways, and then the secret. Nothing that a stranger has sent to it can hold up its closing. If a stranger takes its name, each process starts an agent of its own. An `orrery-agent` that a stranger has planted near the library is passed over. Shared memory has no name in any file system. The secret is in no command line and no log. An agent's two UDP sockets share their port, which the kernel allows to the same user only. |
| Another user, at the PMIx port of `orrery run`, which serves PMI-1 too | libpmix believes the user id that a client claims, and blocks on a connection that stays silent. So the launcher asks the kernel who holds the other end of each connection, and closes any other user's before libpmix sees it. It also closes any that doesn't name the job's PMIx namespace, which is derived from the secret. The port is on loopback only. If the kernel won't name a socket's owner, the launcher warns, and [other users can stall the start](../docs/limits.md#security). |
| Someone at the ports of Open MPI's TCP transport, with `--mpi-transport open-mpi` | Both ends of a connection prove the job's namespace in their greetings. Where the kernel allows it, the ports also drop what comes from other hosts than the job's. By default there are no such ports. |
| Another job of the same user | Unless you give both the same `ORRERY_SECRET`, each has its own, under every launcher. |
| Another host, for a job on one host | Its agents listen on loopback only. |
| A rank that scribbles on a pair ring | Only the two ends map it. The receiver keeps its own position, names the source itself, takes no more than the ring's share of its budgets, and drops a ring with a malformed record. Messages of that pair may be lost or forged. |
| A rank that scribbles on its send pool | Its neighbours map that for reading only, and take no length or place from it. The values of collectives in which that rank takes part may be wrong. |
| A rank that writes nonsense to a direct connection | The agents prove the secret before they hand it over, and only the two ends hold it. The receiver names the source itself, takes no more than its share of the budgets, answers a read only within the region of its key, and closes it at a malformed record. |
| A rank that scribbles on its queues | The agent keeps its own positions, copies each command before it checks it, and ends the session at the first malformed one. Shared memory is sealed against shrinking. A rank gets 256 commands a round, and unread reports are bounded. |
| A peer that breaks the protocol | Its link is given up. Whatever it says, the agent touches only buffers that are posted and regions that are exposed, within their rights. A key is 64 random bits. |
| A card or switch that damages bytes | [The checksum](../docs/security.md#the-checksum). |
