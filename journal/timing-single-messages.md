# Timing single messages fairly

**Decision.** The small benchmarks use non-blocking calls through the same backends as the Larkspur step, and long messages are timed twice: with new bytes in
every message, and with one buffer that stays in the cache.

## The problem

The targets for single messages are "at most the peer's", at a few hundred ns for a message and about 100 ns for one of a window. A backend that costs one side
20 ns would decide such a row. Earlier figures came from the OSU benchmarks, which can't call Orrery's own interface and verify nothing.

## What the backends add

A throw-away program ran each loop in turn through the backend and with direct calls, 101 times in one process, so that both had the same cores. The direct MPI loops were OSU's:
`MPI_Send` and `MPI_Recv` for latency, and no statuses. These are medians in ns, from the calmest of three runs on a Xeon virtual machine.

| Direct, and through the backend | Open MPI | MPICH | Orrery |
|---|---|---|---|
| 8 B one way | 359, 372 | 402, 417 | 569, 583 |
| One message of a window of 64, first version | 91, 108 | 120, 121 | |
| The same now | 88, 91 | 114, 113 | |
| One operation of a rank that sends to itself | 49, 52 | 40, 45 | 249, 259 |

- **The first version weakened Open MPI's rate by a sixth.** Half of that came from posting the receive for the answer before `MPI_Waitall`, and not after it as OSU does.
  The rest went when the backend stopped listing each message for the Testsome variant, and began to call `MPI_Wait` for a single request. The list is now made when it is needed.
- **Blocking calls gain the peers nothing:** 0.396 us against 0.396 on Open MPI, and 0.458 against 0.455 on MPICH. So the backends have none.
- **Loading Open MPI's TCP transport beside shared memory costs nothing either** (358 against 359 ns), so all experiments use the same options.
- **Orrery's backend costs 10 ns an operation,** as it fetches each completion with a call of its own. Doing that while waiting, without `wait_all`, saved 1 ns and was not kept.

## New bytes hide the library

| One way, us | One buffer, as in OSU | New bytes in each message |
|---|---|---|
| 16 KB, Open MPI | 2.3 | 5.2 |
| 1 MB, Open MPI | 79 | 143 |
| 16 KB, Orrery with no spare core, over the better peer | 7.5 times | 5.1 times |
| 1 MB, the same | 2.1 times | 1.0 times |

Every byte can be verified only if each message has its own. But then half of the time goes on memory, which is the same for every library, and the slower one looks better than it is.
So both are reported, and both are held to the target.
