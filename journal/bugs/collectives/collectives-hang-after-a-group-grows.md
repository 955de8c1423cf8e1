# Collectives went wrong after a group had grown

**How it showed.** Two members of a group of addresses ran a barrier and then added a third. Its first broadcast arrived as their second, with no error, and then all three hung.

**Found by.** The audit of 99c9612.

**Cause.** A collective's tag was the number of collectives that this member had run in the group. The newcomer began at 0.

**Fix.** The count starts again when the group grows, and the tag adds it to a fingerprint of the members. A group that was broken before it grew bids farewell again, to its new partners.
The count has since [gone altogether](equal-groups-mix-their-collectives.md).

**Cost.** One pass over the members at a group's first collective. `orrery status` shows a collective's tag in hexadecimal, and it no longer tells how many came before.

**Test.** `Collectives.GoOnAfterTheGroupHasGrown`, and the case of this name.
