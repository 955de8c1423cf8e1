# The provider gave a closed endpoint's messages to the next

**How it showed.** With no fault, a program closed its endpoint while it had registered memory, and opened another in the domain. Sends to the closed one succeeded, a receive that named it waited for ever, and the new one received the old one's messages.

**Found by.** A tester of the client libraries.

**Cause.** A domain's regions share a native endpoint with their target. While they held it, closing only flushed it, and the next target was given the same one, with its address and queues.

**Fix.** Closing always leaves. The next target has a native endpoint of its own, where the domain's regions are exposed again.

**Cost.** A key belongs to a native endpoint, so the regions get new ones. Peers need those, from `fi_mr_key`, along with the new name. An access with an old key fails.

**Test.** `tests/cases/provider-gives-a-closed-endpoints-messages-to-the-next`.
