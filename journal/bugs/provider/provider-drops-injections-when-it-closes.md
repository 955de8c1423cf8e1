# The provider dropped injections when it closed

**How it showed.** A program injected 4,000 operations and closed its endpoint. 1,624 atomics arrived, or 805 writes, or 2,048 sends with `FI_INJECT` and a context under selective completion. No error came. The messages of `fi_inject` all arrived.

**Found by.** A tester of the client libraries.

**Cause.** `fi_close` relied on the leave, which flushes only buffer-only sends. The other injections are ordinary requests, which it cancels. The program has no completion of them to wait for.

**Fix.** `fi_close` waits for each injection that reports no success. It stops receiving first, as a leave does, or two endpoints that are over each other's budget would wait for ever. `Endpoint::stop_receiving` makes that step public. A send with `FI_MATCH_COMPLETE` is not waited for, since it may never be matched.

**Cost.** `fi_close` lasts until those operations have ended. For a message past its receiver's budget, that is until it is received or the receiver has gone, as it already was for `fi_inject`. The C++ interface has one function more.

**Test.** The case of the same name.
