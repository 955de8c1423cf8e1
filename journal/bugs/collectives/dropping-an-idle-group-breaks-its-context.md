# Dropping an idle group breaks its context

**How it showed.** A group of three and a group of two share a context. The third rank dies while the larger group is idle, and the pair's collectives go on working. When the survivors then drop their handles of the larger group, the pair is broken for good, with "another group of this context has failed", though it has lost nobody and no collective has failed anywhere.

**Found by.** The independent test of collectives and layouts, by a model.

**Likely cause.** src/rank/collective/group_state.cpp, ~GroupState calls close_collectives if `history_.begun && broken()`, which closes the whole context, here and at the neighbours.

**Fix.** None has been tried. The finder's idea: Let a drop break only that fingerprint, as BreakGroupsCommand does for an idle group. A member that waits asks with its fingerprint anyway (GroupState::try_context). Otherwise the page has to say that dropping a broken group counts as a failure in it.

**Test.** The case of this name, which is marked as open.
