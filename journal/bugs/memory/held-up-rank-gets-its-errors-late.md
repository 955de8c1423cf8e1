# Errors that depend on a stuck copy come late

**How it showed.** A page of a rank took 10 s to come in, and a peer died meanwhile. [Most errors now pass the stuck copy](slow-page-holds-back-its-ranks-errors.md). These still come only with the page:

| What is late | Why |
|---|---|
| An operation whose own buffer is in the copy, a withdrawal of that memory, and a leave | Nothing interrupts a store, so promise 3 forbids what promise 4 demands. A stuck load could be let go under the contract's exception for late reads, which was not widened for this. A leave that succeeds may take [one more round trip](../leaving/failed-leave-outlasts-its-stuck-store.md). |
| The loss of a peer whose write or atomic is in the copy, and all errors that name it | The application may repair what the dead peer was writing, and the store would land on that. |
| The loss of a peer whose message has matched and can't be placed | The message must come before the loss. It may be in a batch with the stuck one, share a page with it, or have found the ring half full. Failing its receive instead would drop a confirmed message, which a peer that resumes expects to have been kept. |
| Matches, once an error waits for one of the rows above, and so the losses of their senders | A receive that has failed would seem to wait on while a later one takes its message. |
| All news after the rank's own stop, if anything else waits | The stop is one event, told peer by peer. |
| Commands behind one that must wait | They are taken in order. One waits if it is a receive that finds a kept message of over 8 KB, or if it could disturb a [trial or a postponed receive](held-up-bad-buffer-destroys-a-message.md): a receive in that context, an acknowledgement or a cancel. So do an acknowledgement that later news has made void, a leave, and all commands of a rank that stays stopped. |
| All errors, if the library itself places a small payload into a slow page | The application's own thread is then in the page fault. |

**Found by.** A review of the simulation's checks, which had been taught to excuse it.

**Cause.** A [holdup](slow-page-of-one-rank-kills-the-agent.md) keeps back what promises 1 to 3 need kept back, and is cautious in the rows from the fourth on.

**Still open.** The first two rows have no fix while the kernel can't take a copy back. The others need a holdup for each copy, with several under way in one rank, like [the late transfers](slow-page-delays-its-ranks-other-transfers.md). That was not built.

**Since [the copy queue](../../the-copy-queue.md),** no command waits, and a copy that has not begun is cancelled. That mends the sixth row. The first two apply to a whole batch, which has up to 16 copies for one peer.

**Cost.** The simulation doesn't excuse it. Such a seed of `--holdups` fails, and names this case if the error came no later than the end of the holdup allowed.

**Test.** `tests/cases/held-up-rank-gets-its-errors-late`, which is marked as open, shows the first two rows, and that the sixth is mended.
