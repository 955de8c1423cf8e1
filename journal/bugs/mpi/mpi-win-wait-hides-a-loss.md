# MPI_Win_wait hides a loss while a live origin stays away

**How it showed.** A rank had posted its window to two origins, and one died. The other had an error in a receive, so it began no epoch, and waited to recover. `MPI_Win_wait` never returned.

**Found by.** The independent test of the clients, by a model.

**Cause.** The call waited for every live origin, even once the epoch could no longer succeed.

**Fix.** After the loss, the live origins get half a second, so that survivors who carry on in step still end their epochs together. Then `MPI_Win_wait` or `MPI_Win_test` fails. The target remembers who was missing, and answers each one's next `MPI_Win_complete` with an error. So a late origin neither succeeds outside an exposure nor ends a later one.

Withdrawing the post was thought through and not built: an origin that is only slow would wait in `MPI_Win_start` for ever.

**Cost.** A live origin that is later than that gets an error, where it used to succeed.

**Test.** The case of this name.
