# Middling messages stalled for want of lanes

**How it showed.** Sixteen machines had descriptors for their control connections, but for few lanes. Bursts of 16 KB from all to all took 3.4 s instead of 0.1, or failed with `peer_unreachable`, with no fault.

**Found by.** A tester of that change.

**Cause.** 4a58578 sent such payloads to the lanes, and they never went back to the stream if no lane could be had.

**Fix.** That change is undone, since [the lateness that it cured](fetch-waits-behind-payloads-in-the-stream.md) is the lesser bug.

**Cost.** That lateness came back, and has since been fixed in another way.

**Test.** `tests/cases/middling-messages-stall-for-want-of-lanes`.
