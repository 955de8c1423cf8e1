# Checking the promises after a stop, a leave and a writer's death

Since [the last check](checking-the-promises-with-zombies.md), an overdue rank can be [given up alone](a-stop-and-then-an-outage.md), a large message may be fetched ahead, and
a leave waits to be heard. Jobs for these were added, again without sight of the implementation. They passed. What failed was an old job, under an old check.

## What it found: zeros from a killed writer

In `full-load`, a rank wrote 8 bytes to a window and read them back. It began a write of 2 MB to the same place, and was killed 8 ms later. The owner then found **zeros** there,
which were neither the confirmed bytes nor the new ones. An unfinished write may leave either, or a mix, but nothing else.

It was one in 16 million operations, and only seen because the zeros covered the one word that the owner records. Now the owner searches the whole area for them, and the job
`dying-writers` kills a rank 90 times at full load. The first try at such a job, with 36 kills and blocks of 16 MB, found nothing. With 90 and 4 MB it gave 8 violations.

The zeros were the padding of a slice whose source had died. Since 39e4b8e the target holds a write's slice back until it is known to be whole. No check or job was eased.

## The error that took 6.38 s

`forsaken` had failed on `slowest_error_s`, with no violation, and had been taken out of `full`. Its record was kept. Rank 0 stopped at 47.76 s, and rank 1's wildcard ended between
51.04 and 54.14 s. That is just when rank 1's main thread was in a withdrawal. Its flushing thread had `peer_stopped` for rank 0 at 51.27 s, and the four other ranks' wildcards had
it at 51.53 s. So the client was at fault. It was blind the other way too: `deadline` could not have seen an error that really was late in that time. Dropping a request blocks likewise.

| | |
|---|---|
| Don't time errors that came while it was blocked | Looser. |
| Withdraw on another thread | It changes the load, and the window is inspected later, so a write just after the withdrawal is easier to miss. |
| **A lookout thread records completions and events while the main one is blocked** | Chosen (82107ff). Every call stays where it was. In its first run it recorded a loss in the middle of a drop of 3.4 s. |

The plan is unchanged, and back in `full`.

## New jobs

| | |
|---|---|
| `stop-then-death`, and a sparse one | The machine loses power 1 to 3.4 s after its rank stopped, and errors are timed from the stop. These are now the slowest of all, at 4.87 s, so **the slack is 0.13 s**. |
| `fetching-ahead` | Late receives under `ethernet-1`. Unexpected payload peaks at 4.7 to 8.1 million bytes, within the budget. On native links it is under 0.6 million, so it is fetching that fills it. |
| `ending-9` to `ending-11` | An agent is killed just after a leave, twice behind a short cut. The new check `left` failed twice before f0a938d made a leave wait, and not since. |

## Where the check itself was wrong

- The first `left` also blamed losses from long before the leave: 62 alarms, and none in the same records once it was mended.
- No agent had yet been killed after a leave. `wildcard` then demanded an error for a member that had left, and `undelivered` a message for an incarnation to which it was not addressed.
  The contract forbids both. A second reader found the mending (cb91f9d) **too loose** twice: a leave that had only begun was an excuse, and one excused message hid those behind it.
  Both were narrowed as that reader proposed, which changes nothing in the kept records. The reader found the edits from 82107ff to f52c24c at least as strict as before.

## Every run

All with the seed 1, on a shared host of 32 cores.

| Plan or job | Runtime | Faults | Operations | Violations | Slowest error |
|---|---|---|---|---|---|
| `forsaken`, its author's run, judged again | about b118656 | 12 | 0.47 million | 0 | **6.38 s** |
| `forsaken`, with the old client | e39319f | 12 | 0.48 million | 0 | 4.68 s |
| `forsaken` and the two of `stop-then-death`, with the lookout | e39319f | 36 | 1.4 million | **38** of the first `left`, then none | 4.86 s |
| `fetching-ahead` | e39319f | 13 | 0.27 million | **24** likewise | 3.54 s |
| Its load with no fault, on slow and on native links | e39319f | 0 | 0.14 million | 0 | no error |
| `ending-9` to `ending-11` | e39319f | 5 | 0.11 million | **2** of `left`, and 6 false ones | 0.63 s |
| `short` | e39319f | 12 | 0.26 million | 0 | 3.60 s |
| The twelve endings | f0a938d | 15 | 0.45 million | 0 | 0.71 s |
| `full` | f0a938d | 345 | 16.0 million | **1** of `visible` | 4.87 s |
| `wide`, beside `overload`, as are the next five | f0a938d | 9 | 2.9 million | 0 | 3.99 s |
| `envelopes` | f0a938d | 13 | 0.70 million | 0 | 3.53 s |
| `compute` | f0a938d | 0 | 0.56 million | 0 | no error |
| Dying writers, with blocks of 16 MB | f0a938d | 42 | 0.50 million | 0 | 1.01 s |
| Dying writers, whose own agent is paused | f0a938d | 90 | 1.0 million | **1** of `visible` | 0.33 s |
| `dying-writers` | f0a938d | 90 | 1.1 million | **8** of `visible` | 0.34 s |
| `overload` | f0a938d | 0 | 10.8 million | 0 | no error |
| `dying-writers`, after the fix | 39e4b8e | 90 | 1.4 million | 0 | 0.37 s |
| `full`, after the last fixes, and now with `dying-writers` | 863d94b | 435 | 18.2 million | 0 | 4.86 s |
| `wide`, beside `overload`, as are the next two | 863d94b | 9 | 2.9 million | 0 | 4.08 s |
| `envelopes` | 863d94b | 13 | 0.69 million | 0 | 3.52 s |
| `compute` | 863d94b | 0 | 0.57 million | 0 | no error |
| `overload` | 863d94b | 0 | 8.0 million | 0 | no error |
