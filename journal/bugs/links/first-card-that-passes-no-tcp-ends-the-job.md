# A first card that passes no TCP ended the job

**How it showed.** A filter dropped TCP on the first of two cards from before the start. The first send failed in time, with "its machine cannot be reached", as it does with one card.

**Found by.** [A review](../../breaking-shards-and-cards.md).

**Cause.** The path's probes passed, and only an open connection could show a stall. So every dial took the first card. The same filter was survived if it came later, or was on another card.

**Fix.** A path on which three dials in a row fail, while its probes pass, rests for 30 s.

**Cost.** A full queue of callers looks the same, and can rest a good card. That has not been tried at size.

**Test.** The case, which held in five runs of five, and `TwoAgents.LeaveACardOnWhichOnlyDialsFail`.
