# A very slow link loses its lease

**How it showed.** With [slow links mended](slow-link-is-given-up.md), six messages of 250 KB arrive at 256 kbit/s. At 128 kbit/s one run of two failed with `peer_unreachable`, and at 64 and 32 kbit/s all did, mostly after about 4 s.

**Found by.** The developer, while fixing `slow-link-is-given-up`.

**Cause.** Judged by that time, and not traced: the heartbeats share the link's queue with the data, and are dropped or held up there until the lease ends.

**Why it is open.** No fix has been tried. TCP's bytes can't stand in for an echo, since a kernel acknowledges them for a stopped agent too. The sender would have to keep less in flight than such a link carries in a second.

**Test.** The case, which is expected to fail.
