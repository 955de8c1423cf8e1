# A leave missed the lull between two cuts

**How it showed.** A leave failed with `peer_unreachable` behind two cuts of 2 s, which had 0.5 s between them. The seed was 8340504 of `--flaps`.

**Found by.** The simulation.

**Cause.** The first cut was one-way, and left the acknowledgement in TCP's back-off at the other machine, which awaited nothing itself. In the lull another rank's message was delivered.
That [counted as progress](slow-link-is-given-up.md), so the connection was not replaced before the second cut.

**Fix.** Delivered bytes count as progress only while others are still undelivered. After that, only bytes that come back do.

**Cost.** A connection whose last bytes are delivered just after a cut may be replaced needlessly. A backlog that takes the whole lull to deliver can still hide a way back that is stuck (read from the code).

**Test.** `LeaveBetweenTwoHarmlessCuts.UsesTheLullThoughOtherBytesAreDelivered`.
