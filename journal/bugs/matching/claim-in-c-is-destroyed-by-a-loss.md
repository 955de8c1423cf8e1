# A claim in C is destroyed by a loss

**How it showed.** In `tests/promises`, a claim was received while its sender was cut off. The receive failed, and the message, whose send had succeeded,
never came after the sender had resumed. A C++ program can ask its claim again, and a C program can't. The case held at 99c9612.

**Found by.** The promise check.

**Cause.** A claimed message no longer goes back into matching, and `orrery_receive_claimed` frees the claim whatever the outcome.

The libfabric provider and MPI's component let go of their claims in the same way. Neither ever resumes with a lost peer, but both did so for a call that was only refused: a bad buffer, or
`try_again`. The provider then lost the message. MPI posted the receive again as an ordinary one, which took another message or none.

**Fix.** `orrery_claim_receive` leaves the claim standing, as `Claim::receive` does. The provider and MPI's component keep a claim whose receive was refused.
Putting the message back into matching would have needed no new call, but is [the bug](claimed-message-returns-out-of-order.md) that came before: another receive gets it, out of order.

**Cost.** One more function. `orrery_receive_claimed` still frees the claim, since programs count on that. One that wants the message after a loss must use the new call.

**Test.** `tests/cases/claim-in-c-is-destroyed-by-a-loss`, and the provider's `Messages.AClaimOutlivesAReceiveThatIsRefused`. MPI's refusal needs two million requests, and was read from the code.
