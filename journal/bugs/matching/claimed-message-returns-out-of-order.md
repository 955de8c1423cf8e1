# A claimed message went back into matching

**How it showed.** A rank claimed a sender's first message and received its second. The sender was lost and resumed. An ordinary receive then got the first
message, and `Claim::receive` failed with the old loss.

**Found by.** The audit of 99c9612.

**Cause.** A loss voided the claim, and set its message aside among the unclaimed ones. The return put them all through matching. The simulation's check
only asked that no message be *received* twice, so it passed.

**Fix.** A message that is set aside remembers its claim, and goes back to it. So every rule for dropping such messages holds for claimed ones too: the fence,
a successor and `give_up`. Dropping the claim discards the message at any time. `Claim::receive` must fail while the sender is lost, and that must not cost a
confirmed message, so it now has a request of its own and leaves the claim standing. [C, libfabric and MPI](claim-in-c-is-destroyed-by-a-loss.md) followed.
Longer claims in the simulation also showed that the error of a fenced one could name its sender's successor. It keeps the sender's incarnation now.

**Cost.** The command `receive_claimed` names the claim beside the request. Each claim takes one more command, which nothing waits for, and holds its request
number until it is destroyed.

**Test.** `ClaimAcrossACut.*`, and the case of this name. The simulation now holds claims for up to 12 s and tries them meanwhile. It checks that nothing else finds a
claimed message, and that a claim gives a confirmed message while its sender is in good standing.
