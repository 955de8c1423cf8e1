# The doctor passed jobs near their limits

**How it showed.** `orrery doctor` exited with 0 under `ulimit -n 25` or `ulimit -v 20000`, and for four ranks under 30 MB. The example `hello` then failed.

**Found by.** The developer, while fixing [a related bug](doctor-passes-a-job-that-cannot-start.md).

**Cause.** It counted only an agent's descriptors, and mapped only one channel. The launcher, its PMIx server and every thread's stack need room too, and how much depends on the host's libraries.

**Fix.** Under a limit on memory, or with fewer descriptors than an agent may want, the doctor runs a job of the given shape, in which it plays the ranks. They join and pass blocks to every machine. The trial gets 2 descriptors and 1 MB less than a job would.

**Cost.** Under such limits the doctor takes as long as a short job, and rejects some jobs that would only just run.

**Test.** The case of this name. `Doctor.NoticesRealRestrictions` again requires that a real limit on address space is found, now one under which a job does fail.
