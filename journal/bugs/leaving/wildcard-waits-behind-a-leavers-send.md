# A wildcard waits for ever behind a leaver's unreceived send

**How it showed.** A rank returns an error with a buffer-only send unreceived, while its peer waits in a wildcard receive for another message. The job is never stopped.

**Found by.** The developer, while fixing [the same for other receives](rank-that-returns-early-hangs-the-job-behind-a-buffered-send.md).

**Cause.** The leave waits for the receive, so the launcher sees no exit. No leave fails a wildcard, since any other member may still send.

**Fix.** None. To fail the wildcard would break correct programs whose workers leave early, and `LastSend` forbids it. To end the leave would lose a message between two live ranks. The library can't tell an early return from a clean one.

One way was built and run. The destructor left on a thread and waited for it for 1 s, and a handler at exit waited for the rest only if the status was 0. The case then passed.
But a correct program that ended by `_exit(0)` after the destructor, and whose peer received 3 s later, lost both its buffer-only block and a message whose send had succeeded. Without the change both arrive. A hang is less bad than that, so it was dropped.

Three further ways were weighed, and not built:

| Way | Why not |
|---|---|
| The destructor hands the bytes to the agent, which finishes the leave after the process has gone | An agent would have to speak for an endpoint without a process, beside its successor. Under another launcher it may be ended with the ranks, and the bytes with it. |
| The receiver collects the leaver's payloads within its budget for unexpected bytes | A collection is one record of at most 256 KB, so this needs a new protocol. Past 8 MB the hang would stay. |
| The wildcard fails once every other member is done sending | It may be a listener that nobody waits for, or wait for another thread's send. With a third rank the hang would stay. |

**Test.** The case of this name, which is marked as open.
