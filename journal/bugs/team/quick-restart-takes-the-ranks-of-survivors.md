# A quick restart took the ranks of survivors

**How it showed.** One rank is killed, and its successor has joined before the leader has every answer. All the healthy ranks of its machine then lose their slots to spares, and the launcher reports them as lost. Without spares, a team that may shrink does so by that whole machine. Here a harmless pause of 1 s delays one answer. On busy cores the kill alone was enough, in 5 runs of 5.

**Found by.** The independent test of teams, by a model.

**Cause.** Early promises suspected the dead rank, and its successor answered the same ballot. The planner took that for a cut between two machines.

**Why the checks missed it.** The simulation doesn't ask that survivors keep their slots, and on idle cores the ballot is over before the restart.

**Fix.** A promise says whether its process has ever been a member. Suspicions of one that has not are ignored.

**Cost.** A real cut that only the others know of may cost one more generation after a restart.

**Test.** The case of this name.
