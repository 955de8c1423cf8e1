# A provider endpoint missed an address that was inserted while it had no agent

**How it showed.** A libfabric program's agent was killed. The program opened another endpoint on the same address vector, and inserted a new peer before the old endpoint had attached again.
`fi_av_insert` succeeded. But the old endpoint refused that index with `FI_EINVAL` for good, where it should have reported a loss, and the peer's receive that named it neither finished nor failed.

**Found by.** A tester of [the fix that accepts such an address](provider-refuses-an-address-for-another-endpoints-loss.md).

**Cause.** Each endpoint was shown an address only once, at its insertion or when the endpoint was enabled. One that had no agent then refused it, and kept no member for that index.

**Fix.** When an operation names an index for which its endpoint has no member, the endpoint is shown the address again. To the endpoint, that is a late insertion.
A peer that the new agent knew of when the endpoint attached is lost to it, and [is told so](provider-receive-hangs-for-a-lost-peer-that-inserts-late.md).
While it still has no agent, such an operation gives `FI_EINVAL`.

**Cost.** One more comparison in each operation, which was not timed. An operation that names an address which the agent goes on refusing takes a round trip to the agent before it fails.

**Test.** The case of the same name.
