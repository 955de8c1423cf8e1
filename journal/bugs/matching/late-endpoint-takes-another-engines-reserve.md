# A late endpoint took the reserve of another engine's rank

**How it showed.** [As before](flooded-endpoint-takes-a-ranks-reserve.md), but with two engines: an empty send to an idle rank waited for its receive, after a rank of the other engine and then a further endpoint had been flooded.

**Found by.** [Breaking several engines](../../breaking-several-engines.md), by running that case with two engines.

**Cause.** An engine tells its siblings what it keeps and has set aside. That included a reserve for the late endpoint, for which there was no room. The sum passed the cap, and the sibling took the excess off its own limit.

**Fix.** An engine's part grows only by what is left under the cap.

**Cost.** None.

**Test.** The case `flooded-endpoint-takes-a-ranks-reserve` now runs with one engine and with two.
