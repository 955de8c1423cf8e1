# Injections to a peer that had closed never failed

**How it showed.** `fi_inject` to an endpoint that had been closed returned 0 for ever.

**Found by.** The independent test of the clients and connectors, by a model.

**Cause.** The provider refused an injection only after an event about its peer, and a clean leave has none. The library tells of such a loss in a flush, which the provider never made.

**Why the checks missed it.** The tests of injections only killed their peers.

**Fix.** Any failure with `peer_left` marks that member, and an injection looks for such failures of earlier ones, at most once a millisecond. Later injections give `-FI_ESHUTDOWN`. Those that were made before the news came are still lost without an entry, as libfabric allows.

**Cost.** One reading of the clock for each injection. It was not measured.

**Test.** The case of this name, and `Departure.IsToldToAPeerThatOnlyInjects`.
