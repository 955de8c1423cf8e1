# A stuck payload keeps its place among the reports

No release had this bug. The case guards what [the progress thread](../../placing-small-payloads.md) took over from the agent, which had [held such reports back](slow-page-holds-back-its-ranks-errors.md).

**The rule.** While that thread waits for a page, other threads take reports. News of the payload's sender waits, with what must follow that, and so does a payload for the same page, or for one that `mincore` finds absent.
The first version knew only the same page, so a second slow page made an unrelated error 5 s late.
If the application makes no call, the watchdog runs the matcher, so that blocks still arrive.
If the agent is lost, every other request fails at once, and that receive when its copy has ended.

**What remains.** A thread of the application that is the first to meet a slow page as it places a payload waits for it, with the session's lock, as it always did.

**Test.** The case, and `PlacerTest.*`.
