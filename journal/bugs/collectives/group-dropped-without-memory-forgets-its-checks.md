# Group dropped without memory forgets its checks

**How it showed.** What is left of remade-group-forgets-a-broadcasts-checks: if an allocation fails in the group's drop, a later allreduce succeeds with the values of a member that is one collective behind.

**Found by.** The independent test of suspected and documented bugs, by a model.

**Likely cause.** The drop needs a node of a list to keep the queue with the checks, as the journal's page of that case says.

**Fix.** None has been tried. The finder's idea: Allocate the node with the queue, or break the context if there is none.

**Test.** The case of this name, which is marked as open.
