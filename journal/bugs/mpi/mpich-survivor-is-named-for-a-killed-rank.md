# A survivor of MPICH was named for a killed rank

**How it showed.** In 1 of 20 jobs on a busy host, a survivor aborted before the killed rank's launcher had reaped that rank, and the job got the survivor's name and status.

**Found by.** Trying the launcher as a user would, by a model.

**Cause.** No agent sees a rank of MPICH, so its death had the time of its reaping. If the order to stop came first, the death didn't count at all.

**Fix.** A rank that is already ending isn't asked to, and a death by `SIGKILL` counts as 2 s earlier, since no peer's failure causes that. A crash can't be treated so, as MPICH's ranks do crash for a peer's exit. The end of the rank's connection would be no better a time, since a launcher that is held up sees that late too.

**Cost.** A rank that is killed in the moment between another's failure and the order to stop is named instead of that one.

**Test.** The case of this name.
