# One rank's slow page stopped its machine, and got the agent killed

**How it showed.** A peer read one byte of a page that took 5 s to come in. All other ranks of that machine stood still, killed their agent after 3.5 s, and lost what it held.

**Found by.** The audit of 99c9612.

**Cause.** The control thread made small copies itself, and slept in the rank's page fault. Nothing interrupts such a call, and none tells beforehand whether it would sleep.

**Fix.** A *porter* makes each such call, on the control thread's core and through a buffer of its own. The control thread looks at it every millisecond. It goes on without a porter whose rank has died,
or that it has found asleep eight times, counted for all ranks in a tick, or that has taken 100 ms. That begins a *holdup* of the one session, which lasts until the call returns:

- No report reaches the rank. So no copy lands after a completion, a withdrawal or a leave, or after the rank has heard of a loss.
- The access, slice or payloads whose copy is under way end with its result, so a write or atomic applies once. Meanwhile no atomic is made on a word that [may be the same memory](bystanders-wait-for-a-held-up-rank.md).
- Other accesses and fetches are refused with `try_again`. The asking agent puts them aside, outside its windows, and tries again at each tick. They are not kept at the target, where nothing would bound them.
- The rank's own writes are put aside too. A message is announced without its payload, which is collected later. The rank's further commands wait.

Since then, reports and commands that don't depend on the copy [have been let pass](slow-page-holds-back-its-ranks-errors.md).

Making every copy asynchronous would have saved the switches of threads, but would have changed every path of the core, where this changes only what follows a holdup.

**Cost.** Each copy of the control thread to or from ordinary memory takes two switches of threads, 8 us on the test host. Memory from the allocator costs nothing more, nor does a message of up to 8 KB that finds
room in its window and a rank that is looking. These are single runs on a busy host, against 99c9612, so they include other fixes:

| Two machines | Before | After |
|---|---|---|
| 16 B one way, with a spare core | 9.3 us | 11.1 us |
| 16 B one way, with a rank on every core | 51 us | 71 us |
| 256 B read, median, with a spare core | 18.7 us | 27.6 us |
| 256 B read, with a rank on every core: median, 99th percentile | 79 us, 120 us | 129 us, 854 us |
| Larkspur's median step ratio, two ranks on two cores each, in two runs of 12 steps | 1.25, 1.24 | 1.34, 1.37 |
| `orrery bench deadline` in that layout: the worst time over its bound | 0.41 | 0.37 |
| `ManyOperations`, with 100,000 messages, reads or writes each way | 1.9, 1.3 and 1.6 s | 5.4, 4.7 and 4.5 s |

So a burst of thousands of small operations on ordinary memory passes its bound sooner than it did. What was refused in a holdup may wait a tick longer than that lasts.
On the wire, a finish frame or a data frame may now carry `try_again`. What is left is in [docs/limits.md](../../../docs/limits.md), under "Slow memory".

**Test.** `tests/cases/slow-page-of-one-rank-kills-the-agent`. `tests/core/protocol/holdups_test.cpp` holds up each kind of copy in the simulation, `ReporterTest.NoReportThatDependsOnAHoldupGoesOutInIt` checks the first rule,
and `conformance.*.slow_memory` runs real jobs in which every thirtieth copy sleeps.
