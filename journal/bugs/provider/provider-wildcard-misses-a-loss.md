# A wildcard of the provider missed a loss

**How it showed.** A libfabric endpoint for both messages and remote memory lost its peer while it had no receive posted. It polled its queue. A receive from
any source that it posted afterwards waited for ever.

**Found by.** The audit of 99c9612.

**Cause.** The provider keeps a receive of its own for the notices of `fi_writedata`. That failed for the loss, and the provider acknowledged it in order to
post the next, although the application had been told nothing.

**Fix.** `Peers` remembers a loss that it has acknowledged in that way. The next wildcard receive or peek fails with it, unless another call has reported a loss
by then.

**Cost.** None.

**Test.** `Loss.IsStillToldAfterTheProvidersOwnReceiveHasFailedForIt`, and `tests/cases/provider-wildcard-misses-a-loss`.
