# A first card that passes no TCP ends the job

**How it showed.** A filter dropped TCP on the first of two cards from before the start. The first send failed in time, with "its machine cannot be reached", as it does with one card.

**Found by.** [A review](../../breaking-shards-and-cards.md).

**Cause.** The path's probes pass, and only an open connection can show a stall. So every dial takes the first card. The same filter is survived if it comes later, or is on another card.

**Why it is open.** A dial that goes unheard would have to count as a stall, but a full queue of callers looks the same, and that has not been tried at size.

**Test.** The case, which is expected to fail.
