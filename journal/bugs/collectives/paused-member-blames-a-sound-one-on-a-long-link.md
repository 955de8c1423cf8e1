# A paused member blames a sound one on a long link

**Promise.** docs/api.md: `group_broken` names the member that was lost (A23, A38).

**How it showed.** Three machines repeat a barrier. Machine 1 is behind a long link, and is paused for 2.8 to 3.1 s. There is no other fault.
Rank 1's error names rank 0 or 2. In some runs the others name rank 1, so the members disagree, and in others all three name the sound member.

| Round trip | Broken groups with a wrong name |
|---|---|
| 300 ms (the case) | 7 of 11, 7 of 14, 5 of 16 |
| 250 ms | 6 of 16 |
| 150 ms | 0 of 11 |
| 100 ms (TRIP=100) | 0 of 5 |

**Cause.** Read from the code, not traced. After a pause of 2 to 3.5 s, `has_time_to_answer` gave a machine a fixed 200 ms for an echo, however long the round trip is.
A sound machine that takes longer counts as silent or, since b6682b4, as deaf. It is older than that commit: the agent of 6d3e986 had 7 of 15 at 300 ms.

**Found by.** A tester of the links.

**Fix.** The machine gets 200 ms and a round trip. If that has never been measured, the longest to any machine stands in for it.
The wait ends with the deadline: 0.4 s after waking, or 4.4 s after the last challenge that was answered, whichever is later.

**What no fix can do.** An error may be due half a second after waking, and only an echo tells a deaf machine from a sound one. So with a round trip of over 0.4 s, a sound member [can still be named](paused-member-blames-a-sound-one-on-a-very-long-link.md).

**Open again.** On a host whose hypervisor took 10 to 30% of the time, the case failed in six of six runs, with 2 to 6 wrong names among 7 to 15 broken groups. 39119017 failed there too, with 5 of 11. It was not traced, nor run on that host at rest.
The 200 ms are the likely cause, as the deadline would mostly allow more.

**Cost.** After such a pause, the error for a machine that is really gone comes up to a round trip later.

**Test.** The case, `Losses.APauseIsBlamedAndNotASoundMachineBehindALongLink` and `Losses.TheTimeToAnswerOnALongLinkKeepsToTheDeadline`.
