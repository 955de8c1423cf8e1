# A receive past the cap waits for idle receives

**How it showed.** A rank had 400,000 receives posted for which nothing was sent. Each time that it reached its cap, an empty message for a newer receive took 134 to 181 ms at 1 Gbit/s, with a bound of 52. With 1,000 idle receives it took under 1 ms.

**Found by.** A tester of the cap on envelopes.

**Cause.** Each hold begins [a series](receive-past-the-envelope-cap-is-late.md), which tells the sender of every receive that waits, oldest first, at 40 B each. No receive gets a message from that machine until it has been told.

**Still open.** The picks are right only because the searches come in the order of posting, so the newer receive can't simply be told first.
Showing the envelopes, as was done before, is quick here and late for a long line. A fix would have to choose between the two by which side has fewer.

**What was tried.** Both at once. While more than 4,096 receives from before the hold are untold, each search lets the sender show one more envelope, in the order of its line and without the payload.
Those receives have turned down all that went back, so they may take one that is shown, by the rule of `Hold`. In the simulation, with 400,000 idle receives at 1 Gbit/s:

| The message lies behind | Its receive is posted | Now | With showing |
|---|---|---|---|
| 200 others | before the hold | 126 ms | 1 ms |
| 200 others | 3 ms into the hold | 126 ms | 126 ms |
| 400,000 others | before the hold | 134 ms | 173 ms |

The tests of searching and holding passed, as did 2,000 seeds of `RandomPolling`, also with no threshold. The case and the full simulation were not run.

It was not kept. It mends the row that the case measures, leaves the second, and makes the third worse, for a second way past older messages. The second row would need the line to be shown again for each new receive.
The third needs the idle receives to be left out unseen, perhaps by a summary of the line's tags, which can't answer for masks.

**Test.** The case of this name, which is expected to fail.
