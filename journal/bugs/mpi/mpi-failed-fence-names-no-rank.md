# A failed fence named no rank

**How it showed.** After a loss, the text of `MPI_Win_fence`'s error was "known error not in list" in about 40% of runs.

**Found by.** A tester of the MPI components, a model.

**Cause.** Only the endpoint for messages set that text. A fence fails once the windows' endpoint has seen the loss, or on the word of another member, and either may come first.

**Fix.** A window's call or request names the losses that the windows' endpoint has seen, before it fails. The records that break a barrier or give a window up say who was lost first, and who saw that. A member that knows of no loss itself blames that rank.

**Cost.** 8 B in those two records.

**Test.** The case of this name.
