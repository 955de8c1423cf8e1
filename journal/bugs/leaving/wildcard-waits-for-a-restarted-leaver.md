# A wildcard waited for ever for a restarted leaver

**How it showed.** A rank returned 1 from `main` and was restarted. Its successor's send succeeded, but the peer's wildcard neither matched nor failed.

**Found by.** The audit of 99c9612.

**Cause.** A successor's messages are set aside until its event is acknowledged. After a death the failed wildcard makes the application look at its events. After a leave nothing did.

**Fix.** Once such an event has been unacknowledged for 3 s, a wildcard that accepts one of those messages fails with `peer_returned`. At the cap on envelopes, where the message may be
held at its sender, any wildcard of a context with that member does. Failing at once was rejected, as programs that do read their events would get errors that they never had.
Nothing changes after a loss that was acknowledged: the contract lets wildcards work again then, and the application knows to expect a return.

**Cost.** A program that reads its events less often than every 3 s may see a wildcard fail for a rank that had failed.

**Test.** `Leaving.AWildcardFailsIfItsMessageWaitsForASuccessorThatIsNotAcknowledged` in `tests/core/protocol/leaving_test.cpp`, and `tests/cases/wildcard-waits-for-a-restarted-leaver`.
