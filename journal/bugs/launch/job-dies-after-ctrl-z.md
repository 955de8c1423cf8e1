# A job died after Ctrl-Z

**How it showed.** A job of several simulated machines was suspended for 6 s. On waking, every machine took the others for unreachable.

**Found by.** The audit of 99c9612.

**Cause.** The agents' leases ran on through the suspension.

**Fix.** On one host, the SIGCONT that wakes an agent carries the suspension's length (`src/base/suspension.hpp`), and the agent leaves that time out
of the engine's clock. To the engine that is a pause with a stopped clock, which it knows already: the heartbeats of any machine that has run
meanwhile show it. The owner's socket was no way to tell it, since that is shut once a machine's ranks have finished.

**Cost.** None measured. The agent makes one more system call after a gap of 250 ms.

**Test.** The case.
