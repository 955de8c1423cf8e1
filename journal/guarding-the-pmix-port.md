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
