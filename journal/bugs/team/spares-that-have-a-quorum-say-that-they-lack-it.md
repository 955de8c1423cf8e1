# Spares that have a quorum say that they lack it

**How it showed.** Both processes that hold shards are killed. The three other members are sound and reach each other, so they have the quorum, and it is the checkpoint that is lost. Yet they end with `no_quorum`, "no quorum of the team's 5 members can be reached", which sends the user to look at the network.

**Found by.** The independent test of teams, by a model.

**Likely cause.** src/team/protocol/member.cpp, Member::suspect: a bystander never revokes, so with no participant left there is no ballot. Member::tick then ends with `term_.obstacle`, which is `no_quorum` until a ballot has said otherwise.

**Fix.** None has been tried. The finder's idea: A bystander that runs out of patience while it suspects no quorum's worth of members should give `checkpoint_lost`.

**Test.** The case of this name, which is marked as open.
