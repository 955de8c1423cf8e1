# A late atomic fetch fails after another origin's loss

**How it showed.** One origin of an exposure dies, and another fetches with an atomic over half a second later. Its `MPI_Win_complete` fails, though both ends live. So does a late get of a dynamic window, of a part of over 256 MB, by an origin that was amid a direct read or paused for that half second, or while an earlier exposure still has latecomers.

**Found by.** The work on [late gets](mpi-late-get-fails-after-another-origins-loss.md), by a model.

**Cause.** The target's program has had its window back, and only plain gets are served from a copy. An atomic would have to see the stores before it, and be atomic with those of later epochs, in two different places.

**Fix.** None. The error is on the safe side. These ways were argued, and not built:

- An atomic that changes the value can't always succeed. A later epoch may already have fetched the value that it would get, and two origins would have the same ticket.
- One that only reads could be served from the copy, if every late store went there too. But direct puts, and accumulates in place, pass the target by.
- Confirming a fetch whose value equals the copy's fails where a late store and the program's own cancel out.

**Cost.** None.

**Test.** The case of this name, which is marked as open.
