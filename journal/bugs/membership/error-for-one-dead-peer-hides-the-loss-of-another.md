# An error for one dead peer hid the loss of another

**How it showed.** In MPI over Orrery and in the provider: one peer died and was reported. Another died while no wildcard was posted, and a send to the first failed again. The next wildcard then waited for ever, and no call had told of the second.

**Found by.** A tester of the client libraries.

**Cause.** Any failure counted as the report of every loss so far.

**Fix.** A call that names a peer reports that peer alone, and the provider gives up that one alone. A wildcard still reports all losses so far. In MPI so does a collective, but only if it is the first call
on its communicator to report any, since it would have failed anyway.

**Cost.** Where two peers are lost together and a call has named only one, the next wildcard fails once more than before.

**Test.** `tests/cases/error-for-one-dead-peer-hides-the-loss-of-another`.
