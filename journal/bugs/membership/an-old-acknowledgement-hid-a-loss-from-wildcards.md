# An old acknowledgement hid a loss from wildcards

**How it showed.** A rank had been told that a peer was back, and then that it had died. It acknowledged only the return. Its next wildcard matched a message, where promise 4 wants it to fail.

**Found by.** The simulation, in the seed 5829 of `--pairs --direct --holdups`.

**Cause.** A store was stuck in the rank's memory, so the agent withheld some news. When a withheld loss has overtaken an acknowledgement, the agent lets wildcards wait again, as they would give that loss away.
It did so whenever any news of the peer was withheld, even if the loss itself had been told.

**Fix.** It does so only if that very loss is withheld. The serials of withheld events are kept in a set for that, which costs nothing while no store is stuck.

**Cost.** An entry in that set for each withheld event, and a look into it for each loss or overtaken acknowledgement. The time was not measured.

**Test.** `WithheldNews.AnOlderEventsAcknowledgementDoesNotCoverALossThatWasTold`.
