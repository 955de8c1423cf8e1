# A quick SIGCONT left the job suspended

**How it showed.** A script sent `orrery run` SIGTSTP, and SIGCONT within 100 us. In about one pair of four, the whole job stayed stopped until a second SIGCONT.

**Found by.** A tester of the launcher.

**Cause.** The guard took SIGTSTP, forwarded it, and raised SIGSTOP. The kernel discards a pending SIGCONT when a stop signal is raised.

**Fix.** The guard leaves SIGTSTP pending while it forwards it, and then unblocks it. A SIGCONT in between cancels the stop, and is forwarded in its turn.

**Cost.** In an orphaned process group, the kernel stops no process for SIGTSTP. The job is suspended there as before, but the guard only waits for the SIGCONT.

**Test.** The case of the same name, in which a preloaded library sends the SIGCONT at that very moment.
