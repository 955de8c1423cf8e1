# A group that was dropped without memory forgot a broadcast's checks

**How it showed.** What is left of remade-group-forgets-a-broadcasts-checks: if an allocation fails in the group's drop, a later allreduce succeeds with the values of a member that is one collective behind.

**Found by.** The independent test of suspected and documented bugs, by a model.

**Cause.** [Keeping the checks](remade-group-forgets-a-broadcasts-checks.md) needed a node of a list, and the drop went on without one.

**Why the checks missed it.** The test that starves calls of memory starved no destructor.

**Fix.** A group gets that node together with its queue, in a call that can fail. A queue with a gap, from a collective that never began, is now kept in the same way.

**Cost.** One node for each group that has had a collective.

**Test.** The case of this name.
