# An old roster accused a successor whose address was known

**How it showed.** In the simulation, once ranks were restarted within milliseconds of a leave. A process resolved the address of a restarted rank of another job, and was told that it had died.

**Found by.** The simulation.

**Cause.** The other agent had written its roster before the restart, and the connection came up only later. The older incarnation in that roster was taken for a change of incarnation, and so for a death.

**Fix.** Frames about an incarnation older than the one that is known are ignored, and its messages are refused until the stream has caught up. None of those has been acknowledged, so no successful send is lost.

**Cost.** A message that a leaver had sent just before, and whose send was still open, fails.

**Test.** `Losses.ARosterThatIsOlderThanAnAddressAccusesNobodyAndLendsItNoMessage` and `Tenancy.AnOldRosterDoesNotBringBackThePredecessorOfAResolvedRank` in `tests/core/protocol`.
