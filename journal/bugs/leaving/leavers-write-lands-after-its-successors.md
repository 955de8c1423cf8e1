# A leaver's write landed after its successor's

**How it showed.** A rank left with a large write unfinished and was restarted. Its successor wrote to the same place, with success. A slice that had waited in a lossy lane then overwrote that.

**Found by.** The audit of 99c9612.

**Cause.** When a slot passed from a leaver to its successor, the target aborted only its reads from the leaver. The fence on lanes looks for writes that have failed, and this one had not.

**Fix.** `Losses::succeed_leaver` aborts every pull from the leaver, so the fence replaces the connection before the successor is heard.

**Cost.** If such a slice is on its way, other transfers between the two machines wait for a new connection, as they do after a death.

**Test.** `StrandedSlice` in `tests/core/protocol/leaving_test.cpp`, and `tests/cases/leavers-write-lands-after-its-successors`.
