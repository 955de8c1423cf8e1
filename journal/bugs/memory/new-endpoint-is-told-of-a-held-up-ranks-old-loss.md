# A new endpoint is told of a held-up rank's old loss

**How it showed.** A rank is stuck in a slow page during a cut. An endpoint that is opened 5.7 s after the cut has healed is told that this rank is unreachable. `simulate` shows it with `--seed 31044164 --holdups`.

**Found by.** The simulation, in a search of 105,000 seeds.

**Cause.** By reading, the rank is not reported back before its page comes, and the new endpoint gets the loss that still stands.

**Fix.** None has been tried.

**Test.** The case of this name, which is a replay and is expected to fail.
