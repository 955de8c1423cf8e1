# A receive gives the wrong cause after a stop

**How it showed.** Amid overlapping stops and cuts, a receive fails with `message_withdrawn` just as its sender is reported stopped and back. `simulate` shows it with `--seed 31085894 --pairs --direct --stops`.

**Found by.** The simulation, in a search of 105,000 seeds.

**Cause.** It has not been traced.

**Fix.** None has been tried.

**Test.** The case of this name, which is a replay and is expected to fail.
