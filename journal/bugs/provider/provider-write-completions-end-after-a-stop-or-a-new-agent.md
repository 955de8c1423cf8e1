# Completions of remote writes ended after a stop or a new agent

**How it showed.** A libfabric target is stopped for 5 s, or its agent is replaced, before it has any peer. It then works as ever, but never again gets the completion of a peer's fi_writedata. Each such write succeeds at its origin, with FI_DELIVERY_COMPLETE, and neither side gets an error.

**Found by.** The independent test of the clients and connectors, by a model.

**Cause.** The receive for the notices was posted again only after a success or a peer's loss.

**Why the checks missed it.** The provider's tests made no write with remote data after a fault.

**Fix.** [The thread that reads the notices](provider-drops-the-completions-of-a-dead-origins-writes.md) posts it again after any failure. It acknowledges the losses that would keep failing it, and the provider goes on failing the program's own wildcards for those.

**Cost.** None.

**Test.** The case of this name.
