# A leaver's failed receive passes its stuck write

**How it shows.** In the seed 54401400 of `--leavers --holdups`, a rank's write is stuck in its target's memory. The writer leaves, and the link is lost while the target's machine is paused.
A receive that had matched a message of the leaver fails with `peer_unreachable`, and the write lands after that. So a target that repairs its region on that error can have it overwritten.

**Found by.** The simulation, in one of 8,000 such seeds.

**Cause.** Read from the seed's events, and not confirmed by a fix: `Endpoints::depends_on_holdup` keeps back only `peer_left` and `self_stopped`, as other errors follow an event that [is kept back](stuck-write-lands-after-news-of-its-writers-end.md). A leaver's machine is lost with no event about the leaver.

**Why it is open.** No fix has been tried. Any error that names a late origin which has left would have to wait for the holdup.

**Test.** `tests/cases/leavers-failed-receive-passes-its-stuck-write`, which is marked as open.
