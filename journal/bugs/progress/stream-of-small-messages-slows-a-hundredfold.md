# A long stream of small messages slows a hundredfold

**How it showed.** One rank calls MPI_Send with 8 B in a loop, and another MPI_Recv. Once the sender is 131,072 messages ahead, which it also gets by itself, the rate falls from millions a second to some 10,000. It stays there after the receiver has emptied its budget, so three million messages would take minutes.

**Found by.** The independent test of stress and long jobs, by a model.

**Cause.** The matcher asked for a declined payload only as its envelope arrived. After that it was fetched at its match, with a round trip through both agents for each receive. Buffer-only sends let the sender leave a million such, and it added more as they went.

**Fix.** `ReadAhead` collects the payloads that follow the messages being received: those that the same receive would accept, or else all of its source. It keeps up to 8,192 or a sixteenth of the budget ahead, and looks again after a quarter of that, or at a miss.
Each match pays for 64 steps of those looks, so receives in a random order can't make them quadratic.

The finder's idea was to collect the oldest payloads whenever half of the budget is free. It was not built, for two reasons. That is also when the sender is invited, so its newest messages would take the room and keep it for a million receives.
And a second sender, whose messages all came later, would get none. So while 256 short payloads are left behind, the matcher says so in its status, and new messages leave an eighth of the budget free.

| Receives in a millisecond, on four cores of a busy host | From memory | Past the budget |
|---|---|---|
| Before | about 2,000 | 4 to 10 |
| A window of 2,048 | 1,700 to 2,400 | 355 to 480 |
| **A window of 8,192** | 1,700 to 2,200 | 570 to 730 |

What is left is the agents' work for each collection, of which no part stands out in a profile.

**Cost.** A rank with that many payloads left behind has seven eighths of its budget for new messages. `MatcherStatus` has a further word, so the wire is version 13.
Receives that are all posted at once gain nothing, and pay for the collections: 600,000 of 8 B took 1.4 to 1.8 s against 1.0 to 1.1, in order or at random. In windows of 64, 400,000 took 0.4 to 0.5 s against 1.5 to 1.7.
A budget that is full of messages which stay unreceived leaves no room, and other messages are then still fetched one by one, as the contract says.

**Test.** The case of this name, [that of the collectives](streams-of-small-collectives-slow-a-hundredfold.md), and `ReadAhead.*` for the native interface, in the simulation.
