# Making a group waited behind a cut

**How it showed.** In `tests/promises`, with `--workload endpoints`, a machine rejoined behind a lasting cut. `orrery_group_add` then blocked for 4 s and failed with `peer_unreachable`
for its new endpoints, though making a group is promised to be local.

**Found by.** The promise check.

**Cause.** The first fix for [a live address that was refused](../membership/live-address-is-refused-as-dead.md) held the answer back until the new start had answered a challenge.

**Fix.** The name is given at once, and is the one that the endpoint will have once its start is met. What waits is the operations, as on any first contact.

- A new name is *foretold*. Receives are posted as usual, and sends and accesses wait in the `Resolver`. They go ahead when the start is met. After 4 s, the endpoints that have the name lose it, and it resumes if the start is met later.
- A name that is in use, such as a rank's, still stands for the earlier incarnation, which may be a zombie that answers. So the endpoint that gave the address loses that peer at once, and is told of no return before the later start's.

| Option | |
|---|---|
| Believe the address | A damaged one would displace a live machine for every rank here. Argued. |
| Report a new name as lost until its start is met | A first operation would fail with no cut at all, if the address is a millisecond ahead of the beats. Argued. |
| **Let the operations wait** | Chosen. |

The check's rule for refused addresses was wrong in one respect. It took any process that still ran for alive, so it flagged the address of a woken zombie, and one whose agent had just been killed.
Both incarnations are history, and `peer_died` is right for them. The rule now excuses exactly those, has a plant of its own, and also flags a call that waits.

**Cost.** An address that is damaged so as to name a later start of a known peer costs the endpoint that gave it that peer, until such a start comes. A start that never answers is challenged once a second.

**Test.** `Resolver/UnmetStart.*` and `Resolver.*`. They replace the test that expected the wait.
