# A claim in C is destroyed by a loss

**How it showed.** In `tests/promises`, a claim was received while its sender was cut off. The receive failed, and the message, whose send had succeeded,
never came after the sender had resumed. A C++ program can ask its claim again, and a C program can't. The case held at 99c9612.

**Cause.** A claimed message no longer goes back into matching, and `orrery_receive_claimed` frees the claim whatever the outcome.

**Fix.** None has been tried yet.

**Test.** `tests/cases/claim-in-c-is-destroyed-by-a-loss`.
