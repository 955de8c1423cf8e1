# A leave held back a loss

**How it showed.** A rank left with buffer-only sends to two peers, and one died. The leave failed only when the other posted its receive, 7 s after the death. If that peer waited for the leaver's recovery, both waited for ever.

**Cause.** The flush inside a leave waited for live receivers, unlike [one that is called by itself](flush-holds-back-a-loss.md), since the farewell cancels all that is unfinished.

**Fix.** Such a leave lingers. It cancels the other requests and withdraws the regions, so that the application has its memory back, and returns the error. A thread waits for the remaining sends, whose
copies are the library's, and then says the farewell. The endpoint's destructor waits for that thread, and so does `exit`, for a program that never destroys its endpoint.

Ending the leave at 5 s was rejected, as it loses a message between two live ranks because a third has died. Handing the bytes to the agent only moves the wait to the launcher.

**Cost.** A process that gets this error and then ends by `_exit` or `abort` has died, so its peers are told of a loss. They get `bad_key` from its regions until they hear of the leave. The library keeps a set of its regions' keys.

**Test.** `Fault.LeaveReportsADeathInTimeAndStillDeliversToALivePeerBeforeTheProcessExits`, and `tests/cases/leave-holds-back-a-loss`.

**Found by.** The developer, while fixing the same in `flush`.
