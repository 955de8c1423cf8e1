# Spares that had a quorum said that they lacked it

**How it showed.** Both processes that hold shards are killed. The three other members are sound and reach each other, so they have the quorum, and it is the checkpoint that is lost. Yet they end with `no_quorum`, "no quorum of the team's 5 members can be reached", which sends the user to look at the network.

**Found by.** The independent test of teams, by a model.

**Cause.** A spare never revokes, so with no participant left there was no ballot to tell it the reason, and it gave the default.

**Why the checks missed it.** The simulation asks whether a team may stop, and not which reason it gives.

**Fix.** A spare that has lost every participant since its last answer, and still reaches a quorum, ends with `checkpoint_lost`. Letting it start a ballot would let a cut at one spare end every generation.

**Cost.** None.

**Test.** The case of this name.
