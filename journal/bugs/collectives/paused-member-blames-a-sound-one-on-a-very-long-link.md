# A paused member blames a sound one on a very long link

**Promise.** docs/api.md: `group_broken` names the member that was lost.

**How it shows.** With a round trip of 600 ms, a pause of about 2.9 s gave a wrong name in 3 of 15 broken groups.

**Why it is open.** If the other machine went deaf just before the pause, its error is due within half a second of waking. Only an echo tells such a machine from a sound one, and on this link none can come by then.
So either the name or the deadline has to give way, and the deadline is kept.

**Found by.** The tests of [the fix for shorter links](paused-member-blames-a-sound-one-on-a-long-link.md).

**Test.** The case of this name, which is expected to fail.
