# A process outside the job could stop it through the PMIx port

**How it showed.** One byte from any process of the job's user, such as a port scanner, hung `MPI_Init`. The line `cmd=init pmi_version=2` stopped the job.

**Found by.** The review of known issues, by a model.

**Cause.** Any connection of the same user went to libpmix, which waits for a whole message. A bad PMI request stopped the job even before its sender had shown a rank's id. Without `CONFIG_INET_DIAG`, other users got as far.

**Why the checks missed it.** They were stated limits.

**Fix.** libpmix gets only a connection whose first bytes name the job's namespace, which is derived from the secret. A bad request before the greeting stops the job only if it comes from one of the launcher's descendants. Without netlink's answer, the socket's owner is read from `/proc/net/tcp`.

**Cost.** One more question to the kernel for each connection.

**Test.** Two tests of `PmixPort`, and `SocketOwner.IsKnownWithoutNetlinkToo`.
