# A job on one host failed though its machine came back

**How it showed.** An `orrery-machine` process was killed and brought back with `--rejoin`. Every rank's last run ended with 0, but the job's own launcher exited with 137.

**Found by.** A tester of the operator's tools.

**Cause.** The coordinator kept the first status of any machine's process, also once that start had been replaced.

**Fix.** It passes over a start that has been replaced. It can't see the successor, so a machine that knows of a rejoin now vouches for the whole job, as a real machine does, and fails unless its agent knows that all have finished.

**Cost.** None.

**Test.** `tests/cases/one-host-job-fails-though-its-machine-came-back`. `RealMachines.AJobOnOneHostFailsIfTheMachineThatRejoinedItFailsOrIsGone` guards against a false 0.
