# A survivor of MPICH is named for a crashed rank

**How it showed.** A rank dies of SIGSEGV while its launcher is held up, and a survivor calls `MPI_Abort`. The job fails with the survivor's name and status.

**Found by.** The author of [the fix for a killed rank](mpich-survivor-is-named-for-a-killed-rank.md), a model.

**Cause.** No agent sees a rank of MPICH, so its death has the time of its reaping.

**Fix.** None was built. Dating a crash earlier, as for SIGKILL, would blame the ranks that crash for a peer's abort. The kernel notes when the rank's PMI connection ended, but only to a tick of 1 to 10 ms, within which a survivor can abort.

**Test.** The case of this name, which is marked as open.
