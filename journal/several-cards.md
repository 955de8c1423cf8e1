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

Probes go out only while there is traffic, every 100 ms, or every 400 ms among more than 64 peers. A path that passes probes while a connection on it delivers nothing for 0.7 s, as with a wrong MTU, rests for 30 s at both ends.
Machine 0 also takes the launchers' links on each card, and they redial over each in turn. A direct connection on a failed card is given up as on any late link, and the next takes the best card.
