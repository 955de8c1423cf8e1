# A loss during MPI_File_set_view reset the shared pointer

**How it showed.** Rank 0 was killed in the call. It failed at the others and left their views as they were, but the shared pointer was back at 0, so the next shared write would overwrite data. The call could also succeed at only some survivors.

**Found by.** The author of the fix for failed views, a model.

**Cause.** Rank 0 moved the pointer, and then told the others. No exchange of messages makes that one step under a loss.

**Fix.** The side file decides. It has two positions and a verdict. Once all have the new view, rank 0 fills in the position that is not in use, and then passes the verdict. A member whose messages fail either finds that verdict, and succeeds, or passes the opposite one. `MPI_File_seek_shared` works in the same way.

**Cost.** A move takes the side file's lock twice. On one machine, an advance is a compare-and-swap instead of an addition.

**Test.** The case of this name.
