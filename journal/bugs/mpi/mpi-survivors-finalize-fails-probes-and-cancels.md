# A survivor's MPI_Finalize failed the others' probes and cancels

**How it showed.** After any loss in the job, one survivor finalizes. On a communicator that has lost nobody, another's `MPI_Iprobe` of it then failed, and so did the wait for a cancelled request that named it. The error named the dead rank, which was no member. Without the loss the same calls succeed.

**Found by.** The independent test of MPI, by a model.

**Cause.** After a loss, `MPI_Finalize` leaves without waiting for the others. Probes and requests took `peer_left` for a loss.

**Fix.** A nonblocking probe finds nothing then, unless the communicator's collectives have failed for good. A request that has ended with `peer_left` and no match can be cancelled until it is reported, as a send whose message was dropped could already. That one now can after a loss too.
A call that waits for the leaver still fails, as it could never end.

Covering only receives was tried, for fear of calling a send cancelled that had been received. The cancel of a send then failed in 28 of 60 jobs. The fear was unfounded: a send's answer is ahead of the leave in one stream, and a cut gives another cause. In 120 jobs whose receiver finalized right after its last receive, no send failed.

**Cost.** On a communicator that has lost nobody, a program that polls with `MPI_Iprobe` for a message which a finalized rank never sent now polls for ever, as it does without a loss.

**Test.** The case of this name.
