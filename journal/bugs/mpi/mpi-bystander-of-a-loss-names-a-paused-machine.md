# Does the bystander of a loss name a paused machine?

**How it showed.** It didn't. The suspicion was that, while one machine is lost and another only briefly paused, a third's error names the paused one.

**Found by.** A tester, who had no case for it.

**Cause.** None was found. Machine 2 of three was lost, and machine 1 was paused between 0 and 3.4 s later.

| Call | Machine 2 | Pause, s | Runs | Errors that named a survivor |
|---|---|---|---|---|
| `MPI_Win_fence`, on both paths | Cut off | 1 to 2.5 | 24 | 0 |
| A native barrier | Cut off | 1 to 3 | 40 | 0 |
| The same | Killed, stopped, or cut off one way or both | 1.9 and 3.1 | 40 | 1 |

That one was the paused rank's own, after 3.1 s. It had lost machine 0 too, as it may after more than 2 s, and the bystander named rank 2. A window names only ranks that its own endpoint has lost.
If its fence fails on another's word, it says "one of its ranks". [A pause of about 3 s](../membership/pause-makes-a-healthy-member-blame-itself.md) is judged by the answers of 200 ms.

**Fix.** None is needed.

**Cost.** None.

**Test.** The case of the same name.
