# Revoked generation calls its own steps confirmed

**How it showed.** Rank 0 is stopped for about 6 s. A spare takes its place, and generation 2 starts from step 40. The woken process computes on in generation 1, and its `confirmed()` there jumps to 80, a step of generation 2. So it publishes its own steps from 41 on, which nobody has saved and the team has discarded. Unless the program is deterministic, both sides have now published different results for the same steps.

**Found by.** The independent test of teams, by a model.

**Likely cause.** src/team/driver.cpp, Driver::confirmed, answers for the view that the team's thread has reached, whichever generation asks. Checkpoints::reset sets that to the base of each view that it learns of.

**Fix.** None has been tried. The finder's idea: Keep the last step that was confirmed in the attempt's own view, and give that once the view has changed. Driver::finish has the same mistake.

**Test.** The case of this name, which is marked as open.
