# MPI_Win_wait hides a loss while a live origin stays away

**How it showed.** A rank had posted its window to two origins, and one died. The other had an error in a receive, so it began no epoch, and waited to recover. `MPI_Win_wait` never returned.

**Found by.** The independent test of the clients, by a model.

**Cause.** The call waited for every live origin, even once the epoch could no longer succeed.

**Fix.** After the loss, the live origins get half a second, so that survivors who carry on in step still end their epochs together. Then `MPI_Win_wait` or `MPI_Win_test` fails. The target remembers who was missing, so a late origin's `MPI_Win_complete` ends no later exposure. [Its puts succeed](mpi-late-put-fails-after-another-origins-loss.md).

Withdrawing the post was thought through and not built: an origin that is only slow would wait in `MPI_Win_start` for ever.

**Cost.** A late origin's puts land after the target's call has returned. [Late gets](mpi-late-get-fails-after-another-origins-loss.md) are an open bug.

**Test.** The case of this name.
