# A woken machine blamed a live member

**How it showed.** Rank 2 and its agent were paused for 4.5 s. On waking it entered a barrier in a fresh context, before it had acknowledged its events. That failed, as it must,
but `group_broken` named rank 0 at all three ranks, though ranks 0 and 1 had never lost each other. Under load, a rank that had been stopped alone once blamed its neighbour in the same way.

**Found by.** The promise check.

**Cause.** An endpoint that has been away loses every peer. Its library blamed the first of those losses, and the other members took that over.

**Fix.** The agent marks a loss that comes of the endpoint's own absence: one with `self_stopped`, or one with `peer_unreachable` within 1 s of the end of a pause of over 2 s.
For such a loss the member blames itself, in a collective that it enters, in a group that is idle, and where the agent closes a context. The events and their causes are as before.

| Option | |
|---|---|
| Believe no culprit that one has not lost oneself | A member that hears of a death from a partner first would blame that partner. Argued. |
| Blame oneself after losing most members | The losses come one by one, and the first breaks the group. The survivor of two dead machines would blame itself too. Argued. |
| **Let the agent say that it was away** | Chosen. |

A machine that was cut off, and ran meanwhile, can't tell that from the loss of all others. Its members still name the first peer that they lost, which [the others no longer believe](cut-off-machine-blames-a-live-member.md).

**Cost.** The peer report's spare word is in use. A peer that is really cut off while this machine is paused is not named here.

**Test.** The case, and `GroupLog.AMemberThatWasAwayBlamesItself`.
