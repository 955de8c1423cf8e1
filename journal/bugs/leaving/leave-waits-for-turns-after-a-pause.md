# A leave waited for its turns after a pause

**How it showed.** In a job of 70 machines, a rank began to leave while its agent was paused for 3.5 s. The call took 5.02 s. The seed was 8800409 of `--machines 70 --leavers`.

**Found by.** The simulation.

**Cause.** In a large job, idle links are told of a leave in turns that begin after 30 ticks, and a paused agent has no ticks. Only a leave that had met a failure cut that wait short.

**Fix.** From 3.5 s after it was posted, any leave tells the remaining machines at once.

**Cost.** None, as the turns of an agent that runs are over by then.

**Test.** `LeaveInALargeJob.WaitsForNoTurnsAfterItsAgentsPause`.
