# Quick restart takes the ranks of survivors

**How it showed.** One rank is killed, and its successor has joined before the leader has every answer. All the healthy ranks of its machine then lose their slots to spares, and the launcher reports them as lost. Without spares, a team that may shrink does so by that whole machine. Here a harmless pause of 1 s delays one answer. On busy cores the kill alone was enough, in 5 runs of 5.

**Found by.** The independent test of teams, by a model.

**Likely cause.** The early promises suspect the dead rank, and its successor then answers too. src/team/protocol/planner.cpp, Cuts, takes a suspect that has answered for a cut between two machines, although the suspicion was of another process.

**Fix.** None has been tried. The finder's idea: Ignore a suspicion of a member of the view if the answer has another token. Better, let a promise say which of its suspects have died.

**Test.** The case of this name, which is marked as open.
