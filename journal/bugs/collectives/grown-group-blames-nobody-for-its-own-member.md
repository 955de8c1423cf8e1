# A group that had grown blamed nobody for its own member

**How it showed.** A member's group of addresses heard that its context was broken for a death, and added the dead endpoint only afterwards. Its collectives failed with `group_broken` and the peer `no_rank`,
while the other members named the lost one. So did a group that was made again in that context with one member, and then given the rest.

**Found by.** A tester of the fixes to groups and addresses.

**Cause.** A group looked for the culprit among its members once, when it broke. That may be when it is made, or in a collective from before an `add`.

**Fix.** A group that has named nobody looks again at its first collective after it has grown. One that broke for the endpoint's own absence before that was a member names it then.

**Cost.** None.

**Test.** The case.
