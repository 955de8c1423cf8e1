# A leave waits for another rank's slow page

**How it showed.** A rank reads or receives 1 MB from a neighbour, and a page of its own buffer is slow to come in. The neighbour, whose memory is all resident, then hangs in `leave`, or in dropping its send, until that page has come. The drop does so between machines too.

**Found by.** The independent test of transfers between machines, by a model.

**Likely cause.** By reading: only an abort at the target recalls slices (Puller::abort). Sender::abort_one leaves a send `draining` until its loans are back, and for a leaver, Puller::note_left (src/core/transfer/puller_aborts.cpp) recalls nothing, while RankLifecycle::end_remote_transfers skips its own machine. Between machines the send is `lent`, and so waits for an answer that the receiver gives only once its stranded slice has been released.

**Fix.** None has been tried. The finder's idea: Recall a source's local slices when it leaves or its send is abandoned, as PeerFailures::lose does for a loss. Tell a remote receiver of a lent send's abandonment, or forget `lent` once the lanes have been replaced.

**Test.** The case of this name, which is marked as open.
