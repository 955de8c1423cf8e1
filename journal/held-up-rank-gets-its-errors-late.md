# A rank that is held up gets its errors late

**How it showed.** A peer read a page of a rank that took 10 s to come in, and another peer died. The rank's operations on the dead one failed only when the page had come.

**Found by.** A review of the simulation's checks, which had been taught to excuse it.

**Cause.** In a [holdup](slow-page-of-one-rank-kills-the-agent.md) no report reaches the rank, and no command is taken from it. Promises 1 to 3 rest on those two rules.

**Fix.** None yet. These ways were argued, and none was built:

| Way | Why it is not enough |
|---|---|
| Let every error pass | An operation whose own buffer is under the stuck write would end before that write lands. Nothing interrupts the write, so there promise 3 forbids what promise 4 demands. |
| Let the errors pass of operations that no copy has touched | A message that has matched in the holdup can't be placed. It would be delivered after the news of its sender's loss, against promise 1. And what the rank posts meanwhile would still wait. |
| Hold up each copy by itself, and take commands meanwhile | This would leave only the first row. But a match must then be undone when its sender is lost before the copy ends, after later messages have matched, which is [what breaks the order](held-up-bad-buffer-destroys-a-message.md). |

**Cost.** The simulation no longer excuses it. Such a seed of `--holdups` fails, and names this case if the error came as soon as the holdup allowed.

**Test.** `tests/cases/held-up-rank-gets-its-errors-late`, which is marked as open.
