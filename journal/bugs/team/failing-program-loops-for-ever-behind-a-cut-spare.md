# A failing program loops for ever behind a cut spare

**How it showed.** A team's program fails by itself at the same step in every generation, which should end it with `no_progress`. With a lasting cut between a spare and one machine, it made 931 generations in 25 s, and went on.

**Found by.** The independent test of teams and the operator's tools, by a model.

**Cause.** On entering a view, a member went through its standing suspicions as if they were new. So every view had seen a fault, and none counted as futile.

**Fix.** A suspicion that the member has reported in its promise counts only if the view needs that path, between two participants or for a copy of the base.

**Cost.** None.

**Test.** The case of this name.
