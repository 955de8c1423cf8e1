# A killed leaver's store lands after its successor's address

**How it shows.** A rank posts a write and an atomic in a short cut, begins to leave, and is killed and restarted. A peer makes a group of the successor's address. Both stores land afterwards, when the cut heals.

**Found by.** A tester, as what remains of [the same for a rank that dies](../membership/predecessor-acts-after-its-successors-address.md).

**Cause.** Such a leaver is not dead in the stream's eyes, and its messages must stay receivable. So [the address loses nobody](rank-killed-in-its-leave-speaks-after-its-death.md), and only a loss refuses accesses.

**What was tried.** Losing it as dead gave a false cause, and the rank spoke after its death. Letting that death stand dropped a leaver's messages in 3 of 3,900 seeds.

**Left to try.** Refusing only its accesses, with no loss and no event.

**Test.** The case of this name, which is expected to fail.
