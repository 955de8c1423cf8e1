# A wildcard gave away two withheld losses

**How it showed.** A restarted rank's write was stuck in its target's memory. The writer died, and so did its successor. The target acknowledged all that it had been told, and its next wildcard still failed with `peer_died`.
The write landed after that, when the target might have repaired its region.

**Found by.** A model that read the code for [another bug](../membership/an-old-acknowledgement-hid-a-loss-from-wildcards.md), and then scripted this one in the simulation.

**Cause.** The agent ignored an acknowledgement that was older than the last two losses of its peer, though the rank had been told of neither.

**Fix.** `Quarantine::earlier_lost_serial` passes over losses that are withheld.

**Cost.** A look into the set of withheld events for each loss. The time was not measured.

**Test.** `WithheldNews.TwoLossesThatWaitFailNoWildcardOnceTheOneBeforeIsAcknowledged`.
