# A wildcard failed for a leaver that had ended well

**How it showed.** A rank left and ended well. Its machine later rejoined, and the successor sent a message. A peer that took over 3 s to acknowledge the event had its wildcard fail with `peer_returned`.

**Cause.** [The fix for restarted leavers](wildcard-waits-for-a-restarted-leaver.md) took every successor as proof that the leaver had failed. That is so only if a launcher has started it.

**Fix.** After a rejoin, such a wildcard fails only if the leaver is known to have failed, which its agent now tells the machines that it has links to. Otherwise it gets the message once the event is acknowledged.

**Cost.** A field in the member frame. A program that never reads its events waits for that message for ever, as promise 1 lets no wildcard fail for such a leaver. So does one whose agent has not heard of the failure.

**Test.** `RejoinedLeaver.ItsNeglectedSuccessorFailsAWildcardOnlyIfItHadFailed`.

**Found by.** The developer, while comparing the documents with the promises.
