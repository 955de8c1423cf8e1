# Output that was lost late failed only its own launcher

**How it showed.** A rank printed and ended while its launcher's reader was stalled. The reader then reset the connection. That launcher exited with 1, and
the others had already exited with 0.

**Found by.** A tester of the fixes to the launcher and to security.

**Cause.** A machine told the hub and its agent that it had finished when its last rank had, with their output still queued.

**Fix.** A real machine finishes once that output is written, and its files have been asked whether they kept it. A loss goes to the agent too, for launchers
that have no hub.

**Cost.** A stalled reader on one machine holds up the exit of every launcher of a job that isn't being stopped.

**Test.** `RealMachines.OutputThatIsLostAfterTheLastRankHasEndedFailsEveryLauncher`.
