# An unreceived message hides a known leaver's death

**How it showed.** A rank has had `peer_left` of a slow leaver, and holds a confirmed message of it. The leaver is killed. A wildcard for another tag waits until that message is received.

**Found by.** The developer, while fixing [the same without such a message](wildcard-misses-the-death-of-a-known-leaver.md).

**Cause.** The news of the loss waits for the messages that `peer_left` has promised.

**Fix.** None keeps all the promises. The wildcard either waits, or fails and so tells of the loss:

| Way | What it breaks |
|---|---|
| Tell of the loss, and keep the message. This [was once so](slow-leavers-message-is-delivered-after-its-loss.md). | Promise 1: a message is delivered after the news of its sender's loss. |
| Tell of the loss, and set the message aside. This [was once so too](slow-leaver-loses-messages-after-peer-left.md). | A confirmed message is lost after `peer_left` has promised it. |
| Fail the wildcard with `peer_left`, and make no event. This was argued, and not built. | Nothing could be acknowledged, so every further wildcard would fail too. A program that waits for the event would hang. |
| Give no `peer_left` while a message is unreceived. | [A rank that returns early hangs the job](rank-that-returns-early-hangs-the-job-behind-a-buffered-send.md) again. |

So the wildcard waits just as it would had the leave ended. A receive counts as having had `peer_left` even if nobody looks at that error: [one that is dropped](dropped-receive-hides-a-slow-leavers-death.md), or by reading, one that a collective can do without.

**Test.** The case of this name, which is expected to fail.
