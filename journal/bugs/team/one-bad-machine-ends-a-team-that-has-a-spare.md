# One bad machine ended a team that had a spare

**How it showed.** One machine of four goes bad, so that its ranks die soon after they get work. A sound spare machine stands by. Each dead rank is restarted, and then gets the next free slot ahead of the spares, as its rank is lower. After ten deaths the whole team ends with `no_progress`, and its confirmed checkpoint is gone. The code before the limit of ten deaths finishes the job.

**Found by.** The independent test of the fixes to teams, by a model.

**Cause.** [The limit on crashes](rank-that-always-crashes-is-recovered-for-ever.md) had one count for all deaths, whatever their slot, machine and cause. And gaps were filled in the order of ranks, so a restarted rank came before the spares.

**Why the checks missed it.** No test had ten deaths between two checkpoints and expected the team to live.

**Fix.** `src/team/protocol/deaths.hpp` keeps a record by slot and by rank. Gaps go to the machine with the fewest deaths, and a team that may shrink does so rather than use a machine with three crashes. Only a slot that keeps dying ends the team. The launcher tells a restarted process whether its predecessor crashed or was killed, and kills count only while they hit the same slot in every view, up to 100.

Three options were rejected without a trial. A count by slot alone ends a team without spares whose one rank is killed ten times. Barring a bad machine altogether gives up its copies. Swapping its slot with a survivor's breaks the rule that survivors keep their ranks.

**Cost.** A view grows by 20 bytes for each rank lost since its base, and by up to 8 for each slot. A promise grows by one. A team that has no spare and can't shrink still ends if a bad machine crashes one slot ten times. The time was not measured.

**Test.** The case of this name, which finishes after three deaths, and `Deaths.*` in `tests/team/planner_test.cpp`.
