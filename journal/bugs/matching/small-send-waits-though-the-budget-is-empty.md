# A small send waited though the budget was empty

**How it showed.** With a budget of 32 KB, one eager message of 48 KB was declined. From then on even 8 bytes from that machine waited for their receive.

**Found by.** The audit of 99c9612.

**Cause.** A refusal lasts until half the budget is free, which was looked at only when a waiting message was released. Here half was free from the start, and nothing was released.

**Fix.** While half the budget is free, a payload that doesn't fit is only deferred: it stays with its sender, and its machine goes on sending payloads.

**Cost.** Under such a small budget, each payload that is too long for it crosses the link twice if it has no receive yet.

**Test.** `Admission.APayloadThatCouldNeverFitDoesNotHoldUpSmallOnes`, and the case of this name.
