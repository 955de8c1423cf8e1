# Ctrl-Z got the agent killed if the launcher was late

**How it showed.** The launcher was delayed for 5 s just after it had stopped the agent. The ranks, which still ran, killed that agent.

**Found by.** The developer, while tracing [a job of many machines](ctrl-z-kills-a-job-of-many-machines.md).

**Cause.** [The mark of a suspension](ctrl-z-kills-a-job-under-gdb.md) followed the SIGSTOP, so in between the agent looked frozen.

**Fix.** The mark comes first. It is now SIGTTIN, which the agent blocks, so that it stays pending in a process that runs. Any SIGCONT discards it, as before.
SIGTSTP would not do, as others send that, and a stray one would shield an agent that froze later.

**Cost.** None.

**Test.** The case.
