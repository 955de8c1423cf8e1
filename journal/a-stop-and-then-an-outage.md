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

## What a second reader found

The search above seldom had a message under way at the right moment. `simulate --stops` gives the stopped rank work at every turn, and `make faults PLAN=forsaken` does the same
to real agents. Five bugs came out, each now with a named test.

| | How it was found |
|---|---|
| A **claim** carried a failed message over the fence, which looked only at the queues. | Reading. One such delivery in 20,000 biased seeds. |
| The fence dropped a **leaver's messages**, since it compared their places in an earlier agent's stream with the successor's. | Reading, and the tighter check of leaves |
| A failed write's **slice landed after the return**, from a lane that was backing off. It could be the target or the writer that had been stopped. The connection is now replaced, but only if such a slice is still out. | Reading, and 3 in 20,000 biased seeds |
| What a forsaken rank **offered in vain** stayed receivable. A probe saw it, and an empty message, which has no bytes to be refused, was delivered. | The first run on real agents |
| A roster that was older than a resolved address reported the rank's dead **predecessor as its successor**. The rank is still reported lost for that moment, and then as resumed. | The check of restarts, 1 in 32,000 |

The reader had seen the fourth and argued it away: the receive would fail when it asked for the bytes. The simulation passed it because its fence left out sends that failed
for their *own* rank's stop. With those counted, 386 of 2,500 biased seeds failed.

One allowance and one test had become looser. A listener's own pause had come to restart a rank's 5 s, and a test of the round trip had been given an extra sample
to pass. Both are as strict as before again. The simulated rejoin now misses a witness on a lossy network, as a real one's 200 ms would.

**"A write took effect after it ended"**, once seen for a rank's write to itself and never traced, is very likely the check's mistake. It tells writes apart by their bytes, which are cut from one
tape at a million places, so two writes to a region could lie alike. A search of 76,000 seeds full of such writes, around stops, pauses, leaves and deaths, gave that report three times, each with such a twin.
No write to itself stored a byte after it had ended: it can't end before its slices have. Twins are now drawn again.

## What is left

- Only the first 256 endpoints of a machine can be forsaken, as the set has to fit a datagram.
- An outage that *ends* still starts the clock again for a rank that failed behind it. A machine that comes back is believed, and its agent may have been paused, clock and all.
  With only 2 s allowed after a cut, 1 of 12,000 seeds failed, in which a pause followed the cut at once.
- A leave returned before its word was acknowledged, so an agent that died just then made it look like a death. It has since been made to wait.

The `forsaken` plan once gave 6.38 s with no violation, and was taken out of the full one. [The client was at fault](checking-the-promises-after-a-stop.md), and it is back.
