# Peers hung on a rank that was stopped before it joined

**How it showed.** A rank got SIGSTOP between its start and `Job::join`. Operations with it waited for as long as it was stopped, with no error or event.

**Found by.** The audit of 99c9612.

**Cause.** The agent felt only the pulses of attached ranks, and the launcher told it of exits alone.

**Fix.** The launcher also waits for stops and continuations, and tells the agent, and any successor of it. For a rank that has not attached, that stands in for the pulse, so the usual
deadlines and events follow. The launcher sees only the process that it started, so a program behind a wrapper that doesn't `exec` counts as stopped before it joins only if the wrapper is stopped too.

**Cost.** A new packet from the launcher to its agent.

**Test.** `EarlyStop.*`, and the case.
