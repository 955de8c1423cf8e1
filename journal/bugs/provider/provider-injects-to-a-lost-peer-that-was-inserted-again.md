# The provider injected to a lost peer that was inserted again

**How it showed.** A program had been told of a peer's death. It removed the address and inserted it again. `fi_tinject` to that peer then returned 0, and the message was lost with no error entry.

**Found by.** A tester of the client libraries.

**Cause.** Each insertion made a new member of the endpoint's group, and a loss was noted for one member only.

**Fix.** An address that comes again is the same member, so its loss stays with it. The source of its messages is its first position that has not been removed.

**Cost.** Each endpoint keeps a map of its peers' addresses, some 110 bytes for each.

**Test.** `tests/cases/provider-injects-to-a-lost-peer-that-was-inserted-again`, and `Addresses.OneThatIsInsertedAgainIsTheSourceOfItsMessages`.
