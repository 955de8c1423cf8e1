# A frozen machine never stopped the job

**How it showed.** All processes of one machine were stopped, while its kernel went on. Under `stop`, the others waited for ever.

**Found by.** The audit of 99c9612.

**Cause.** The launchers relied on TCP's keep-alive, which the frozen machine's kernel answered.

**Fix.** Both ends of a link pulse twice a second, and end it after 15 s of silence. The time is counted in the listener's own pulses, so its own
pause accuses nobody. A machine pulses from a thread of its own, since starting ranks can keep its loop busy for longer than that. Ctrl-Z stops only
ranks and agents, so the pulses go on.

**Cost.** A thread and two descriptors for each machine. Under the other policies, a machine that was frozen for 15 s has lost its link for good, as
after a cut of that length, so PMIx fences fail from then on.

**Test.** The case, in which both jobs stopped within 15 s.
