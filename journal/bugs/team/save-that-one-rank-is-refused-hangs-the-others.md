# Save that one rank is refused hangs the others

**How it showed.** One rank's state outgrows the budget for two saves. It gets `try_again`, which is said to change nothing, and computes on. The other ranks hear nothing: their first save succeeds, and their second waits for ever for a confirmation that can't come. The whole job hangs, beyond any patience.

**Found by.** The independent test of teams, by a model.

**Likely cause.** src/team/driver.cpp, Driver::save, refuses at the owner alone, and tells nobody. Its second refusal comes before the labels are compared, so not even the check for different steps ends the generation.

**Fix.** None has been tried. The finder's idea: Refuse that save at every rank, or drop its checkpoint everywhere. At the least, revoke when a rank goes on to a later step after a refusal.

**Test.** The case of this name, which is marked as open.
