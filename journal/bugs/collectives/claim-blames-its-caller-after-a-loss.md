# A claim blamed its caller after a loss

**How it showed.** In `tests/promises`, with the seed 2, `Claim::receive` failed with `peer_unreachable`. Asked again, as the documents advise, it failed with `bad_argument`.

**Found by.** The promise check.

**Cause.** The message's bytes were still with the sender, whose machine died during the fetch. The claim counted as received from the moment that the fetch began. Had the loss come just before, the claim would have repeated it.

**Fix.** A fetch that ends with a loss leaves that cause in its claim. The check's workload had learnt to excuse `bad_argument` after a failure, and no longer does. Nor does the simulation.

**Cost.** One test for an empty map in each completion.

**Test.** `Claim.WhoseFetchMeetsALossRepeatsThatAndBlamesNoArgument`.
