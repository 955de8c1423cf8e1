# A leave waits for another rank's slow page

**How it showed.** A rank reads or receives 1 MB from a neighbour, and a page of its own buffer is slow to come in. The neighbour, whose memory is all resident, then hangs in `leave`, or in dropping its send, until that page has come. The drop does so between machines too.

**Found by.** The independent test of transfers between machines, by a model.

**Cause.** As the finder read it, only an abort at the target recalls slices (Puller::abort). Sender::abort_one leaves a send `draining` until its loans are back, and for a leaver, Puller::note_left (src/core/transfer/puller_aborts.cpp) recalls nothing, while RankLifecycle::end_remote_transfers skips its own machine. Between machines the send is `lent`, and so waits for an answer that the receiver gives only once its stranded slice has been released.

**Fix.** Within a machine, [the rule for withdrawals](withdrawal-waits-for-another-ranks-slow-page.md) covers leaves and drops. Between machines, a dropped send waits for 2.5 s, as a dropped receive does. Its connection is then replaced, and it ends. Pages that have left may still land, but that receive is never confirmed, and fails.

**Cost.** One new connection for such a drop. The contract's [exception for late reads](lent-pages-are-read-after-a-failed-send.md) now applies to it too.

**Test.** The case of this name.
