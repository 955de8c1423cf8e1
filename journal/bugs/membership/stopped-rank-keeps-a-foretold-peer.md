# A stopped rank kept a foretold peer

**How it showed.** A rank sent to an endpoint whose agent had been replaced behind a cut, and was then declared stopped. Its sends went out when the cut healed, and later failed with `peer_stopped`.
They named a peer that had never stopped, and no event told of its loss.

**Found by.** The simulation, in seed 31001090 of `--stops`.

**Cause.** A rank that is declared stopped loses all its peers. That left out the foretold ones, since they share no loss of their machine's earlier start.

**Fix.** It also loses the foretold peers whose addresses it has given. What waits for them fails with `self_stopped` when the wait ends, and their return is reported once their start has been met.

An endpoint that posts for a foretold name without having given its address is not covered. That is from reading the code, and was not seen.

**Cost.** None is known.

**Test.** `UnmetStart.ARankThatIsDeclaredStoppedLosesItsEndpointToo`.
