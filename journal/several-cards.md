# Several cards

**The problem.** An agent had one address. A machine with two cards could use only one, and was lost when that failed.

**The aim** was 1.8 times one link's rate on two, nearly the sum on unequal ones, and no error while any path remains. With one card nothing was to change.

## The design

The core still knows one address for each agent. `net::Paths` turns that into a pair of cards, the Nth of each side. To the core a failed card is a short cut that ends in a reset, which the simulation already tries.
So the simulation has no cards, and `tests/net/paths_test.cpp` runs the verdicts on a pretended clock. These choices were argued, not measured:

| Question | Chosen | Not chosen |
|---|---|---|
| Who spreads | The agent, by slice | Multipath TCP needs root to name the cards, and leaves out the leases. Bonding needs root and the switch. |
| How cards become known | The job's table, and every probe | The hello comes too late if the first card fails before first contact. An agent id has no room. |
| Which pairs | Nth to Nth | With all pairs, Linux also answers for one card's address on another, so two "paths" would share a wire. |
| When a path has failed | It is silent for five ticks in which another answers | A time-out would take a pause for a failure. Heartbeats on every path are too rare, and have no room to say where they were heard. |
| What is replaced | The control connection with all its lanes | Replacing one lane would need a second way to fetch lost slices again. |
| Where an agent listens | At each card, on one port | A wildcard would open it to networks that the user has left out. |

Probes go out only while there is traffic, every 100 ms, or every 400 ms among more than 64 peers. A path that passes probes while a connection on it delivers nothing for 0.7 s, as with a wrong MTU, rests for 30 s at both ends. So does one on which three dials in a row fail, as behind a firewall.
Machine 0 also takes the launchers' links on each card, and they redial over each in turn. A direct connection on a failed card is given up as on any late link, and the next takes the best card.

## Spreading

Two network namespaces have two veth links with `tbf`, on four cores of a busy host. One rank sends eight blocks of 8 MB in a lap, and the other checks every byte. Each figure is the median lap of one run, in Mbit/s.

| Links | Three runs | |
|---|---|---|
| 500 | 467, 473, 473 | |
| 500 and 500 | 881, 883, 897 | 1.87 to 1.90 times one |
| 500 and 125 | 579, 579, 578 | 98% of the sum |
| 125 and 500 | 580, 582, 578 | 98% |
| 500 and 50 | 481, 487, 497 | 92 to 96% |

A slice goes to the card that would deliver half of it first, by the bytes that its lanes hold and the rate at which they have drained. These are single runs of the other rules, with four blocks of 4 MB, where one link gave 430 to 460:

| Rule | 500 and 125 | 500 and 50 | 500 and 5 |
|---|---:|---:|---:|
| The shortest queue, in bytes | 451 | 379, with a larger burst | |
| In time, without the slice | 490 | 465 | 183 |
| **With half of the slice** | 552 | 476 | 443 |
| With all of it | 485 | 396 | 416 |

A window has only about four slices under way, so a much slower card is seldom used, and short laps gain less: 1.7 to 1.8 times on equal links at 16 MB, and nothing for a lone message of 2 MB on 500 and 125.
More and smaller slices would help, but the core would have to know of cards. No link faster than 500 Mbit/s was timed.

## Failing

Under load, a cut of either card stopped the laps for 0.3 to 0.6 s, and a path that dropped large packets for 0.7 to 1.1 s. A pause or a cut of all paths for 1.9 s, which ended with the first card dead, took 2.4 s and gave no error.

## What is left

- The meeting of a rerun is at a steward's first card, so a new attempt needs that. ssh, `orrery status`, Open MPI's own TCP and the multicast of machines that rejoin have one card too.
- A job whose agents the library starts has no cards in its table, so first contact needs the first card.
- If one machine loses its first card and the other its second, they are cut off, even where the two that are left could reach each other.
- Two cards in one subnet share a wire unless the host routes by source. Nothing detects that.
- The engines of one agent talk at its first address, which must therefore stay assigned.
