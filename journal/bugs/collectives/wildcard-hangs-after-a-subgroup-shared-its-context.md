# A wildcard on the world missed a loss after a subgroup had shared its context

**How it showed.** A wildcard waited for ever, though a rank had died.

**Found by.** The audit of 99c9612.

**Cause.** The world enrolled nobody, and counted on being the default of a context without members. Any subgroup ended that for good.

**Fix.** A group of the world enrolls all ranks with one command. The agent counts the groups that each member is in.

**Cost.** One command when a group of the world is made, and one when it is dropped.

**Test.** The case, and `Fault.GroupsOfOneContextEachCountForAsLongAsTheyAreNeeded`.
