# A leaver's stuck write lands after its successor has resumed

**How it showed.** A rank left while its large write was stuck in a slow page of a rank on another machine, and was restarted. The target got `restarted`, acknowledged it, exchanged messages with the successor and stored 2 in the region. Then the page came. The leaver's 1 replaced the 2, and the successor's read returned 1. Nobody got an error. That breaks promises 3 and 4.

**Found by.** A tester of holdups.

**Cause.** The successor was reported before the leaver's writes were fenced. Only the fence closes the lane, begins the holdup and notes the late origin, unless the lane has been found stuck, which takes 30 ms and eight round trips. That was harmless until [acknowledgements and messages could pass a holdup](slow-page-holds-back-its-ranks-errors.md).

**Fix.** A leaver's writes are [ended and fenced at the leave](stuck-write-lands-after-news-of-its-writers-end.md), before any report of it or of a successor.

**Cost.** See that page.

**Test.** `tests/cases/leavers-stuck-write-lands-after-its-successor-has-resumed`, which pauses the target's agent so that the lane is not found stuck first, and `simulate --holdups --leavers`.
