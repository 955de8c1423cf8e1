# A post waits for its own slow page

**How it showed.** The post of a receive of 8 B took the 6 s that its page did.

**Found by.** The developers, who had listed it as a limit.

**Cause.** The library touches a short buffer to refuse a bad one, and copies short sends itself. Likewise a call that [places a short payload](stuck-payload-keeps-its-place.md) can meet a slow page, with the endpoint's lock. So can a sender [through a pair ring](../../long-messages-through-rings.md), from a file that `mincore` calls resident because the rank may not write it. The case shows only the post.

**Fix.** None has been tried. Asking the kernel first would add a system call to every short send and receive. For the ring, `/proc/self/pagemap` would give the true answer.

**Test.** The case of this name, which is marked as open.
