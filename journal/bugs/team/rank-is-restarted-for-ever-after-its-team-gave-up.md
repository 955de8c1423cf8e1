# A rank is restarted for ever after its team has given up

**How it showed.** Under `recover`, one rank reads its input for 3.5 s before it joins, and then fails, as on a damaged file. The other ranks give the team up after their patience, and exit. The job never ends: the launcher starts that rank again for ever, though no team is left for it to join.

**Found by.** The independent test of the operator's tools, by a model.

**Cause.** src/launch/machine_team.cpp: `replaces_for_team` restarts while `team_.fate < failed`, and `too_few_members`, `no_quorum` and `checkpoint_lost` give only `given_up`. A run of over 3 s never uses up the 20 restarts a minute, and a process that has not joined never gives up itself.

**Fix.** A process tells its launcher when it has first heard from the team. Once any process has given up, a rank that has failed four times since it last did so is not started again. Counting the ranks that are left was rejected, since machines may rejoin. So was a fixed number of restarts, as a team may run for weeks after a minority has given up.

**Cost.** One more note from each process. A rank whose fifth try would have reached a team that still runs is done without, if some process has given up.

**Test.** The case of this name, which fails without the fix.
