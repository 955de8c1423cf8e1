# A wildcard waits for ever behind a leaver's unreceived send

**How it showed.** A rank returns an error with a buffer-only send unreceived, while its peer waits in a wildcard receive for another message. The job is never stopped.

**Found by.** The developer, while fixing [the same for other receives](rank-that-returns-early-hangs-the-job-behind-a-buffered-send.md).

**Cause.** The leave waits for the receive, so the launcher sees no exit. No leave fails a wildcard, since any other member may still send.

**Fix.** None has been built. To fail the wildcard would break correct programs whose workers leave early, and `LastSend` forbids it. To end the leave would lose a message between two live ranks. The library can't tell an early return from a clean one.

**Test.** The case of this name, which is marked as open.
