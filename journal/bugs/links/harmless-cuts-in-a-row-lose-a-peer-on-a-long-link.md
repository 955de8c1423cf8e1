# Harmless cuts in a row lose a peer on a long link

**Promise.** docs/contract.md 4: a cut of up to 2 s causes no error, and only cuts with less than 0.5 s between them may count as one.

**How it shows.** Four cuts of 1.9 s, with 0.6 s between them, lost the peer at round trips of 100, 150 and 200 ms, and not at 40 or 80 ms. At 200 ms, lulls of 0.8 s were too short and those of 1.2 s were enough.
That is so amid small messages, and since [idle links are probed](receive-outlasts-a-cut-of-tcp-alone.md) also if only a receive waits. A link that nothing waits for survives.
On a busy machine, amid messages both ways, a dozen or so cuts of up to 1.8 s with lulls of 0.55 s, some of them one way only, also lost the peer in some jobs at 80 and 90 ms, and in none at 50 ms or less.

**Cause.** Read from the code. A stream that has stalled in one cut gets a new connection once an echo shows a lull. The echo, the dial and a first delivery take five round trips or more. If the next cut comes sooner, the stall runs on to its 4.4 s.

**What was tried.** Silence is for the lease to judge, so `Links::watch_progress` held a stall at 2 s while the lease was suspect, if the stream awaited no acknowledgement and the round trip was 50 ms or more.

That cured the idle form. The case held in 12 runs of 12 at 200 ms, and once each at 100, 150 and 300 ms. So did six cuts of 1.9 s with lulls of 0.55, 0.8 and 1 s. 2,000 seeds passed, and 2,000 with `--flaps`.
Amid small messages the peer was still lost, as such a stall was left alone.

But it made errors late. At 200 ms, TCP was cut for good, and the heartbeats for 1.9 s as well, in one run each:

| The heartbeats are cut | The receive fails after |
|---|---|
| never | 4.4 s |
| with TCP | 4.7 s |
| 1 s later | 5.7 s |
| 2 s later | 6.6 s |
| 3 s later | 7.6 s |

By the code, cuts that go on in a row would put that error off for as long as they last.

The attempt traded a false loss for a breach of the 5 s, under fewer faults than the loss needs, so it was not kept.
Sparing only a stall that began in a silence should mend the last rows of the table, but not a lasting cut of TCP that begins with cuts in a row. That was not tried.
To keep both promises, something must pass through TCP within one lull, which takes a new connection in fewer round trips.

**A second attempt.** Each end of a stalled stream **knocked**: it opened a spare TCP connection at each tick. Once a further cut ended a short lull, the stall counted from the last knock that was answered.
A bare handshake would not do: on a path that passes only handshakes, three cuts in a row put the error off to 9 s. With one packet of full size in each knock, which takes two round trips, that error came after 4.5 s.
The case then held in 20 runs of 20, and a lasting cut of TCP amid cuts in a row still gave its errors within 4.71 s. Of 450 simulated jobs with six random cuts, so many lost their peer:

| Round trip, ms | 50 | 80 | 100 | 150 | 200 | 250 | 300 | 400 |
|---|---|---|---|---|---|---|---|---|
| Without knocks | 1 | 24 | 142 | 283 | 389 | 413 | 396 | 425 |
| With them | 0 | 0 | 0 | 0 | 0 | 0 | 2 | 193 |

It was not kept, as [a paused member](../collectives/paused-member-blames-a-sound-one-on-a-long-link.md) then blamed a sound one on crowded cores: in 1 of 16 broken groups against none of 22 without knocks, and in most of them under a heavier load, which had no control.
That was not traced. Knocks pile up at a paused agent, so the next step is to stop them once they have been answered for a while.

**Fix.** [Knocks](../../knocks.md) again, but answered by the agent, and with one a second at most to an agent whose kernel has taken the last.

**Cost.** As on that page. A knock takes two round trips, so on a link of over 220 ms a lull of 0.5 s is still too short.

**Found by.** A tester of the probes.

**Test.** The case of this name, and `ConnectionProgress.HarmlessCutsInARowLoseNobodyOnALongLink`.
