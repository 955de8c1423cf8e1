# A transfer never ended while its page was evicted again and again

**How it showed.** A page took 20 ms to come in, and was evicted 20 ms later. An atomic on it had not ended after 8 s. Small writes and messages from such a page went round in the same way.

**Found by.** The developer, while fixing [a bad buffer that was held up](held-up-bad-buffer-destroys-a-message.md).

**Cause.** A read that began a [holdup](slow-page-of-one-rank-kills-the-agent.md) was refused, and its bytes were thrown away. The next try, up to a tick later, counted on the page being there.

**Fix.** No slow copy is made in vain twice.

- One porter makes both halves of an atomic, and its origin gets the late answer.
- The bytes of a send or a write are kept until it is tried again, as its buffer can't change meanwhile.
- A region's can change. So a read that was refused in the control stream is fetched on a lane, which waits for its pages.

**Cost.** An atomic whose page is slow to be read now counts as a [stuck store](stuck-write-lands-after-its-target-is-back.md), as a write to that page does. The agent keeps up to 256 KB for each unfinished send whose read has begun a holdup.

**Since then,** [the copy queue](../../the-copy-queue.md) has replaced this mechanism. No copy is made twice any more.

**Test.** `HeldUp.*ThoughEveryCopyIsSlow`, `Holdups.APipelinedReadEndsThoughEveryCopyIsSlow`, and the case of this name.
