# Finish succeeds in a generation that lost

**How it showed.** Rank 0 is stopped for 5 s in the job's last phase. Generation 1 is revoked, `finish` fails at its other ranks, and generation 2 repeats the phase and ends the team. The woken process then reaches its own `finish` in generation 1, and that succeeds too. So two processes are each rank 0 of "the" generation that finished. If they then adopt their results, as by renaming the files that have their number(), the discarded ones come last and stay.

**Found by.** The independent test of teams, by a model.

**Likely cause.** src/team/driver.cpp, Driver::finish, returns success whenever the team's outcome is `finished`, even if its own save was refused as revoked.

**Fix.** None has been tried. The finder's idea: Succeed only if the last checkpoint is of the attempt's own view. `Ended` must then name that view, as a rank that was already waiting in finish when it was lost may hear of the end without learning of any later view. Driver::confirmed has the same mistake.

**Test.** The case of this name, which is marked as open.
