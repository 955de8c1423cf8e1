# Duplicate in c hangs others when memory is short

**How it showed.** A C member with no memory left gets `system` from orrery_group_duplicate, but the group is not broken. The others wait in that call for as long as it lives.

**Found by.** The independent test of collectives and layouts, by a model.

**Likely cause.** src/rank/c/convert.hpp, report_handle allocates the handle first, and skips the call if that fails. So `collectively` in src/rank/collective/split.cpp, which would break the group, never runs.

**Fix.** None has been tried. The finder's idea: Call GroupState::abandon_collectives there, as orrery_start_sparse_exchange does. orrery_group_split has the same code.

**Test.** The case of this name, which is marked as open.
