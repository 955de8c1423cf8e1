# A member without requests left the others in a collective

**How it showed.** An allreduce failed with `try_again` at a rank that held all the requests it may. Its group was broken, and the other member waited for ever.

**Found by.** The audit of 99c9612.

**Cause.** The farewell needed a request too, and was refused.

**Fix.** A collective's steps may use the numbers that are kept back, so it goes through. If even those are used up it fails with `group_broken`, and [the others ask](collective-hangs-at-a-returned-member.md).

**Cost.** None.

**Test.** The case.
