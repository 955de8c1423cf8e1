# Ctrl-Z killed a job whose ranks ran under gdb

**How it showed.** Ranks ran under `gdb -batch -ex run`. After a Ctrl-Z of 5 s the job ended with 137.

**Found by.** A tester of the fixes to groups and addresses.

**Cause.** A traced program [is left running](ctrl-z-ends-a-wrapper-with-job-control.md), since gdb takes its stop for the end. Its keeper then killed the stopped agent.

**Fix.** The launcher sends the agent SIGTSTP behind the SIGSTOP. That stays pending until any SIGCONT discards it, so the mark can't outlast the suspension. A keeper that misses its agent's pulse
looks for the mark in `/proc`, and counts no silence while it is there. An agent that is merely stopped is killed as before. The mark has since become
[another signal, which is sent first](ctrl-z-kills-the-agent-of-a-late-launcher.md).

**Cost.** While its agent is silent, a keeper reads two small files eight times a second at most.

**Test.** The case of this name.
