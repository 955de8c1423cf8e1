# A claim awaited a leaver's return

**How it showed.** In the simulation, with the seed 31000904, and with 51000799 under `--stops`, `Claim::receive` failed with `peer_unreachable` long after a cut had healed. The documents advise asking again once the sender has resumed, and no event ever said so.

**Cause.** The sender had left, and the fetch had then met the loss of its machine. The claim [repeats such a loss](../collectives/claim-blames-its-caller-after-a-loss.md), but a leaver is never reported lost, or back.

**Fix.** Asked again, such a claim says `peer_left`. The message's bytes had never left the sender, whose send had not succeeded.

**Cost.** None.

**Test.** `Claim.WhoseFetchMeetsTheLossOfALeaversMachineSaysThatThePeerHasLeft`.

**Found by.** The simulation.
