# Collectives as schedules

**The problem.** There were four collectives, and each was a function that blocked. None could be timed out, waited for beside another request, or run beside compute, so a particle-mesh code
had to start a thread to fake a non-blocking reduction. Members that disagreed on a root got wrong values or hung. Only real jobs could test any of it.

Unless a figure is given, the choices on this page were argued and not measured. [The algorithms](collective-algorithms.md) have a page of their own.

## The form of a schedule

| Option | |
|---|---|
| A coroutine for each collective | It reads best, but allocates its frame, and can't be inspected or cached. |
| A graph of steps with counters | It overlaps the most. Each step costs a counter and a list, and the order of two messages to one peer would no longer be fixed, which is all that tells them apart. |
| Rounds with a wait for all between them | A pipeline would stall at each round. |
| **A straight list, in which a wait names one message** | Chosen. The planner interleaves a pipeline's segments, and the executor is one loop. |

## Several in flight

A count in the tag [once gave wrong values](bugs/collectives/equal-groups-mix-their-collectives.md), since members make equal groups at different times. So the collectives of a group still have none, and run one after another
from a queue that equal groups share. The price is that a short one waits behind a long one of the same group. A queue for each size would avoid that, but members that disagree on a length would then never meet.

## Members that disagree

Every message carries a signature of its call, but schedules that differ need not exchange any message. So each schedule has one message each way on every edge of one spanning tree. The short reductions have those anyway.
Most others run a barrier after their first posts, which overlaps with their data.

The short broadcast was the hard case. Its root has always been able to finish, and even leave, before the others enter, and programs and tests rely on that.

| Option | |
|---|---|
| Make it wait like the rest | All members would get the error, but a root could no longer run ahead. |
| Wait a while for the neighbours | The outcome would depend on the load. |
| Check only the values that arrive | Two roots both succeed, and two members that name each other hang. |
| **An empty message against the flow, which is looked at once after the member's own sends have ended** | Chosen. A send ends only when the receiver's machine holds it, so of two roots the later one sees the other's message. |

At first that empty message was compared in full. A root then failed or succeeded, by timing, when only a leaf's length was wrong, and three older tests caught that. It is now compared by kind and root only.

## The sparse exchange

NBX needs a count to keep one exchange's messages from a member that is still in the last one's barrier. There is none, so a second barrier comes first, which is also the check that all agree.
A parcel's length goes ahead as a message of its own, so the exchange needs only ordinary receives and no probe. Its wildcard would fail for the loss of any rank of the job, so the member enrolls itself alone in that context.

## Fresh contexts

A hash of the parent's context would collide after some 15,000 groups. The highest of the members' counters is not enough either, since two threads can agree on the same one for different groups.
So a second allreduce confirms that each member has reserved it.

## What the simulation found

- The planner joins adjacent copies into one. In an alltoall on a machine with one member it joined two of which the second read what the first wrote, and gave a wrong block (seed 31 then).
- A barrier succeeded that one member had not entered, once in 97,000 trials of broadcasts with a disagreement. That member had called a barrier in place of the broadcast. Its message to the root went into a receive that the root
  had detached and forgotten, and its message to another teammate was taken for the next barrier's. Detached receives are now kept, and any collective but a short broadcast checks them before it sends. That costs no wait, since it needs those members anyway.
  A group that is dropped and made again in between forgets them.
- Two of its first checks were wrong. One wanted a disagreement to be *named* in the call that had it, but a root that has run ahead may name it in its next call, and the other member then fails with `group_broken`.
  The other applied the 5 s to a run with no fault, which had hundreds of segments on a slow path.
- Two planted bugs were given up. Parcels that are not synchronous passed 20,000 seeds, since an ordinary send also ends only once it has arrived. An executor that looks only at the message that it waits for was caught, but only once in some thousands of seeds.

## The design in detail

[The manual](../docs/collectives.md) keeps only the outline of this. The figures are those of wire version 18.

### Schedules

A pure function in `src/core/collective` turns a call into a **schedule**: one member's list of sends, receives, waits, copies and reductions, with no address in it. An executor without I/O takes its steps through ordinary
requests, on whichever thread finds one ended. A group keeps its last 16 schedules, so a call that repeats one plans and allocates nothing.
[The simulation](../tests/sim/README.md#collectives) runs both under faults, and [`orrery bench collectives`](../docs/benchmarks.md) times them.
