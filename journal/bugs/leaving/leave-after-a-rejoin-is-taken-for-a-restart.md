# A leave after a rejoin was taken for a restart

**How it showed.** In seed 95001200 of `--leavers`, a rank left, its machine rejoined, and the successor left too. When that machine then lost its power, the rank was reported lost, and its message was delivered after that.

**Found by.** The simulation.

**Cause.** A machine that had heard of the first leave noted the slot as filled again, among the departures of the new agent. There it means that the new first start has left and has a successor. Machines that had missed the first leave believed it, and lost a successor that never was.

**Fix.** A leaver from before a rejoin is not noted among those departures.

**Cost.** None.

**Test.** `RejoinedLeaver.ItsSuccessorsLeaveIsNotTakenForARestart`.
