# The survivors' last fence failed when one of them finalized

**How it showed.** After a death, the survivors ended the last epoch of their own window with a fence, and left the window to `MPI_Finalize`. The fence failed at a member that was a second slower than the others.

**Found by.** The independent test of the clients and connectors, by a model.

**Cause.** After a loss `MPI_Finalize` doesn't wait, so a quick member gave the window up at once. That broke the barrier for those in its later rounds, though the leaver had done its part.

**Fix.** A member that gives a window up, or whose barriers break, says how many it has passed. One that is still in the last of those finishes it, and breaks only then.

**Cost.** None.

**Test.** The case of this name.
