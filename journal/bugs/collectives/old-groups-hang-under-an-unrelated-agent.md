# Old groups hung under an unrelated agent

**How it showed.** A program that was started by hand lost its agent, and a later `Endpoint::open()` started another under the same local name. The old endpoint attached to that. Its receive from a peer
on another agent then waited for ever.

**Found by.** The developer, while fixing a related bug.

**Cause.** The library resolved the group's addresses anew, as peers in good standing. But the new agent is a job of its own, so no peer could tell that the endpoint was the one it had lost.

**Fix.** A group of addresses that was named under an agent with another [ledger](../../the-ledger.md) fails with `agent_lost` for good. The endpoint's new address works in new groups.

**Cost.** Sends in such a group no longer succeed.

**Test.** The case.
