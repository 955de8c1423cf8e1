# Checking the promises without excuses

The fault checker passed every run, but it allowed more than the contract does, and gave promise 5 a whole second. It was
read line by line against the contract, again without sight of the implementation.

## The excuses that went

| It used to | It now |
|---|---|
| Restart the 5 s of a flush or leave at any fault anywhere, or when any rank computed. | Times them from the first fault of a peer that they involve. |
| Time a collective from the last fault, and restart the clock of one that had failed elsewhere. | Times it from the first fault that owed the error. A loss that its rank was told of must end it too. |
| Let a collective fail in a group made up to 15 s after a fault, and with any cause once a member had left. | Allows that only for the 5 s in which a loss may be reported, or while a return is unacknowledged. A leave explains only its own causes. |
| Give a rank 5 s afresh after its own pause. | Gives 0.5 s, and only if the error fell due in the pause. |
| Join any two silences with 0.5 s between them. | Joins only cuts. |
| Excuse a stall by a reset, or by a fault that came after it. | Looks for any whole second without an outage. |
| Forget a dead peer 5 s after its restart, and a last message after any loss. | Owes the error, and the message. |
| Accept any `try_again`, any withdrawal of a buffer-only send, and `bad_key` after any long pause. | Needs a used-up share, a loss, or a new incarnation. |
| Assume that a killed machine's records might be missing. | Assumes so only with `--lost-records`. |

We expected the rule for pauses to fail at once. It never did, and no other deadline was missed either. What failed at a5cc510 were three cases that
the new plan `outages` was written for: a leave that succeeded behind a cut while its message was lost, a rank that returned 1 and ended the job, and
buffer-only sends that a dead machine starved. All three pass at fbf01af.

**One new check was wrong.** `starved` first demanded a quarter of the budget for live peers. That figure was the checker's own, and the fix, which keeps an
eighth back, broke it 352 times where a5cc510 had 4,894. Since 8599034 the check holds the share that [the documents](../docs/memory.md#buffer-only-sends) promise, and that a lost
peer holds nothing. a5cc510 fails that 2,713 times. A message longer than its peer's share is still refused until the loss is reported.

## Which moment is the finish

A client knows only that a transfer ended between two looks. These choices were argued, and not measured against each other.

- **The later look** blames Orrery for the client's own computing, and for its waits for a core.
- **The earlier look** makes every reported miss certain, but is blind while the rank computes, which is what the promise is about.
- **The earlier look, with an observer of the buffers while the rank computes,** was chosen. What remains is counted as `unsure`: under 0.5% of the transfers in `short`.

The start had the same trouble. An entry's time was taken before the client filled the buffer, which takes milliseconds for a long block, so records now have the time of the call too.
The schedule is the contract's max-min definition and not its stand-in, since the stand-in needs that schedule for its overlaps anyway.

## Lateness depends on who shares the cores

The first guess was that two cores a job would do, because most jobs use about one on average. But rounds of collectives and piles start by the clock, and so all jobs
burst together. These are the worst ratios of time to bound on virtual machines of 8 cores, one run each. Their processors differed by a factor of two or more.

| Job | Four jobs at once | Alone |
|---|---|---|
| `collectives-7x4` | 8.68, and 1 s stalls | 0.42 |
| `profiles/ethernet-10` | 12.2, and 1 s stalls | 1.48 |
| `piles-deep` | 2.07 | 0.50 |
| `piles-with-long-lines` | 22.8, and 1 s stalls | 2.09 |
| `full-load` | 2.30 | 0.86 |
| `collectives-67x2` | | 25.9, and 1 s stalls. On 16 cores: 1.00, and none. |
| `overload` | | 4.16, for 0.4% of 7.7 million transfers |
| `wide` | | 3.18 |
| `bulk-polling` | | 2.01 and 1.90 |

Measuring raw TCP beside the other jobs would have raised the allowance with the load, but it would not have explained a late halo, and being busy is no excuse in the contract.
So the rate is measured on the idle host, and each job states how many cores it needs at its busiest. Jobs also start a second apart, because those that started together
were late in their first 0.3 s. By the timetables, all plans then take 25 minutes on 32 cores, of which 13 go to the six jobs that want the whole host.

`short` enforces promise 5. With its four jobs it passed 15 runs of 15. The worst ratio was 0.63 on 8 cores, and 0.96 on two.
With its first two jobs, one run on a host that kept stalling reached 0.99, and seven of its transfers were on time only because the stalls were subtracted.
