# A killed leaver's store lands after its successor's address

**How it shows.** A rank posts a write and an atomic in a short cut, begins to leave, and is killed and restarted. A peer makes a group of the successor's address. Both stores land afterwards, when the cut heals.

**Found by.** A tester, as what remains of [the same for a rank that dies](../membership/predecessor-acts-after-its-successors-address.md).

**Cause.** Such a leaver is not dead in the stream's eyes, and its messages must stay receivable. So [the address loses nobody](rank-killed-in-its-leave-speaks-after-its-death.md), and only a loss refuses accesses.

**What was tried.** Losing it as dead gave a false cause, and the rank spoke after its death. Letting that death stand dropped a leaver's messages in 3 of 3,900 seeds.

**Fix.** Refusing accesses no longer depends on a loss. Each endpoint notes the latest incarnation of a peer that an address has named (`Endpoint::named_successors`), and the
responder refuses the accesses of any earlier one with `bad_key`. Large writes that are under way are ended and fenced first, and the answer to the address waits for one that is stuck in a slow page.
No event is raised, so a leaver's messages stay receivable.

**The whole kind.** The address loses nobody in three more cases, and the same rule covers them: the stream has yet to speak of the predecessor at all; the last start that it has told of has left, and a start
between that one and the address's has written; and a leaver's agent had yet to hear of this machine's endpoints. The address of a later start of the machine also refused accesses only if it had caused a loss.

**Cost.** One look into a map for each access, which is empty unless an address has outrun the stream.

**Test.** The case of this name. The simulation now checks that no store lands after its target has resolved the address of a later start of its origin. `simulate --addresses` stages that:
148 of its first 500 seeds failed before the fix, and none of the first 6,000 after it.
