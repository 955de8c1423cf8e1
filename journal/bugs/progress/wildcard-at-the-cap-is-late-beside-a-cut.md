# A wildcard at the cap is late beside a cut

**How it showed.** In seed 21012481 of `--piles`, a machine had been cut off for 1.8 s. A wildcard there took 83 ms to get a message that a rank of the same machine held back at the cap. Its bound is 50 ms.

**Found by.** The simulation.

**Cause.** The receive ended exactly at a tick. By reading, `Searcher::give_turn_if_owed` had given the turn to a machine beyond the cut, and the other machines hear of the wildcard only when that turn runs out.

**Fix.** None has been tried.

**Test.** The case of this name, which replays that seed and is expected to fail.
