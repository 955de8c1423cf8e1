# A message was delivered after an address had told of its sender's death

**How it showed.** In one seed of 40,000, a rank was told that a peer had died, and a receive then succeeded with a message of that peer. Promise 1 rules that out.

**Found by.** The simulation.

**Cause.** The rank had been given the address of the peer's successor before its agent had met that start. That is news of the death, for this endpoint alone. Its kept messages were set aside, but one that was being fetched went on.

**Fix.** A fetch that ends while its sender is lost to the receiver fails with the cause of that loss, however the loss became known.

**Cost.** None.

**Test.** `Resolver.NoMessageIsDeliveredOnceAnAddressHasToldOfItsSendersDeath`.
