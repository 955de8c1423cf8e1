# A resumed rank's write lands after the news of its stop

**How it showed.** A rank runs again after a stop, and posts a write or atomic. Its target is told of the stop and the return at once, and the store lands just after both. `simulate` shows it with `--seed 31008167 --stops`, `--seed 31011701 --stops`, `--seed 31088581 --pairs --direct --stops`.

**Found by.** The simulation, in a search of 105,000 seeds.

**Cause.** By reading, the access arrives before the news of the stop, and the reports don't wait for its copy. In all three seeds the access was posted after the stop had ended, and the contract fences only those from before it. So the check's rule may be too strict. It has not been changed.

**Fix.** None has been tried.

**Test.** The case of this name, which is a replay and is expected to fail.
