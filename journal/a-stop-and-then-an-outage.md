# A rank stops, and then its machine goes out of reach

**The problem.** Only its agent can tell that a rank has stopped, and that takes 3.5 s. If the machine dies at 3.4 s, the others start a lease of their own,
and the errors come up to 7.4 s after the stop. The contract allows 5. The simulation's checks started their clock again at the second fault, so it was a reader
who pointed this out. It had been [put aside](closing-the-known-breaches.md#what-tighter-checks-found) as needing a lease for each rank.

What makes it hard is that the second fault may be a cut of 2 s, which must cost the machine's *other* ranks nothing.

## Options

Only the last was built. The figures of the others are arithmetic.

| | |
|---|---|
| Give the whole machine up 5 s after the stop | A cut that began at 3.4 s has then lasted 1.6 s. It trades a late error for a false one. |
| Give a rank up after 2.5 s, so that the rest fits | About 40 lines. But a harmless stop would have 0.4 s to spare instead of 1.4, in every job, to serve a double fault. |
| Warn at 0.8 s, and have everybody hold the shortest lease | Covers only deaths before 2.4 s. And it shortens the lease and adds datagrams just when a machine is overloaded. |
| **Echoes tell of silent ranks, and one that is overdue can be given up alone** | Chosen. A single fault has the slack that it had. |

## How it works

Each echo says how long the machine's most silent rank has been so. There are three stretches:

| Silence at the last echo | If no further echo comes | Error by |
|---|---|---|
| up to 1.25 s | The lease ends as usual. It is no longer prolonged. | 4.85 s |
| up to 2.2 s | The lease is dated back, to no less than the 2.55 s that outlast a harmless cut. | 4.9 s |
| more: the rank is *overdue* | It is **forsaken** alone, as soon as its machine is suspected. The stop was not harmless, so that error is never false. | 4.6 s |

Machines with no lease are told to look at 1.1 s, instead of 1.5, and keep the lease while a rank there is silent.

Forsaking ends operations that would otherwise wait for the other agent's answer, so it needs a fence of its own. A frame for that was the first idea. But it would
come *behind* the failed messages, so the return of the rank would have had to wait for an answer to it, and it could be lost with the epoch. So the connection is dropped,
and **the next hello names the forsaken**. Both sides have read that before any frame passes. The other agent then drops what was never acknowledged, and stops the rank itself
if it had run again in time. From there on it is an ordinary stop, and no other part needed a new state.

## What the simulation found

It now strikes the machine again within 4 s of every other stop, and no longer forgives that. It also holds errors for a stop to the fence.

| | Seeds |
|---|---|
| A roster that told nothing new wiped out the mark that an echo had just left. | 11 in 60,000, and 10 in 8,400 at 24 machines |
| A late echo wiped it out too. This was the first guess at the row above, and mended only its own. | 2 in 60,000 |

A million seeds found two more. A replayed challenge was answered once the rank was overdue, which undid the backdating and began the count of unanswered challenges again (5 seeds).
And a machine that came back had its overdue rank reported as returned, half a second before the next echo could say otherwise (1 seed).

Of eleven changes made to the code on purpose, the named tests catch ten. They miss a warning at 1.5 s, which is late only where news takes several hops.

## What is left

- Only the first 256 endpoints of a machine can be forsaken, as the set has to fit a datagram.
- An outage that *ends* still starts the clock again for a rank that failed behind it. A machine that comes back is believed, and its agent may have been paused, clock and all.
