# A duplicate in C left the others waiting when memory was short

**How it showed.** A C member with no memory left gets `system` from orrery_group_duplicate, but the group is not broken. The others wait in that call for as long as it lives.

**Found by.** The independent test of collectives and layouts, by a model.

**Cause.** The C function allocates its handle first, and skipped the collective if that failed.

**Why the checks missed it.** Only the C++ collectives were starved of memory.

**Fix.** `orrery_group_duplicate` and `orrery_group_split` break the group if they never enter the collective.

**Cost.** None.

**Test.** The case of this name.
