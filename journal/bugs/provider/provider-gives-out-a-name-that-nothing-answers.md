# The provider gave out a name that nothing answered

**How it showed.** A libfabric program that was started by itself had inserted an address. Its agent was killed, and another was started on demand. All the endpoint's operations then failed with `FI_ENETDOWN`, but `fi_getname` gave a new name.
A new peer's send to that name succeeded and was never delivered. Its receive that named it had neither finished nor failed after 20 s, in 3 of 3 tries. If the endpoint had inserted nothing, the two talked.

**Found by.** A tester of [the fix for a late insertion](provider-receive-hangs-for-a-lost-peer-that-inserts-late.md).

**Cause.** A group with members fails for good under an agent that lacks the ledger of the one that named them. A native program makes a new group, but a provider's endpoint has only one.
The new agent knew nothing of that, and had never lost the new peer, so it refused nothing.

**Fix.** `fi_getname` gives `-FI_ENETDOWN` for such an endpoint, so no peer learns the new name.

**Cost.** `fi_getname` can fail. The program must open another endpoint, as it had to before.

**Test.** The case of the same name.
