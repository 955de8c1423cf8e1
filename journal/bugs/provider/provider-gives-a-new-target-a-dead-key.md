# The provider gave a new target a dead key

**How it showed.** A libfabric program registers memory, its agent is replaced, and it then opens its target endpoint. That endpoint works, but fi_mr_key still gives the dead agent's key, so every access to the region fails with FI_EKEYREJECTED. The owner gets no error.

**Found by.** The independent test of the clients and connectors, by a model.

**Cause.** A region counted as exposed while its native endpoint was the same object, though that had attached to a new agent.

**Why the checks missed it.** The provider's tests replaced no agent between a registration and the opening of the target.

**Fix.** A region remembers its owner's incarnation, and is exposed again if that has changed.

**Cost.** None.

**Test.** The case of this name.
