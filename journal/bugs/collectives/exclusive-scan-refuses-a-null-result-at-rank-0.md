# An exclusive scan refused a null result at rank 0

**How it showed.** `orrery_start_exclusive_scan` gave `bad_buffer` at rank 0 for a result of `NULL`, though it writes none there. The other members then waited for it.

**Found by.** An independent test, by a model.

**Cause.** The check of the arguments excused only the members of a reduce other than its root.

**Fix.** Rank 0 may pass no result. One that it does pass is checked as before.

**Cost.** None.

**Test.** `test_reductions` in tests/rank/c_interface.c.
