# Revocations keep a restarted spare from voting

**How it showed.** A team of two machines and a spare goes back to its checkpoint ten times, with progress between and no loss. Later the spare is killed, and is restarted at once. It is not admitted for the next 1,024 checkpoints, and its dead predecessor stays a voter. So when one rank is killed 100 checkpoints later, the team stops with `no_quorum`, and all its work is lost.

**Found by.** The independent test of teams, by a model.

**Likely cause.** src/team/protocol/planner.cpp, compare, doubles `repair_after` for every view that has the members of the one before, whatever revoked that. It is meant for repairs that changed nothing. It reaches 2^20, and only a change of members resets it, which is the very thing that it holds up.

**Fix.** None has been tried. The finder's idea: Double it only if a repair ended the view. A newly lost spare, or a hello with a token not yet tried, should not wait for it at all.

**Test.** The case of this name, which is marked as open.
