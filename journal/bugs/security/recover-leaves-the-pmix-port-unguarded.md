# Under `recover`, another user could reach the PMIx port

**How it showed.** With `--on-failure recover` the launcher warned that the kernel doesn't name a socket's owner, and stopped checking callers. Another user who knew the job's namespace could then abort it.

**Found by.** A trial of Orrery on ordinary clusters, by a model.

**Cause.** The launcher's own `listen` took every listening socket for the PMIx server's. The team's local socket has no TCP owner, so it switched the guard off.

**Fix.** Only the first TCP port, which is the server's, is asked about.

**Cost.** None.

**Test.** `PmixPortOfATeam.AnotherUserIsTurnedAway`.
