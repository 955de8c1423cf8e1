# Several engines in one agent

**Decision.** An agent can run several whole engines as threads, each for a part of its ranks. To the core each is a machine, and to users they are one.
`ORRERY_ENGINES` sets their number. **The default was one,** until [the gaps below were narrowed](engines-by-default.md). Two take a quarter to a half off the heavy step at 2 x 16, but add about 10 ms to the ordinary one, and the gaps below touch the promises.

## The problem

One engine needs 2,100 ms for a step of 128 ranks, and the heavy step at 2 x 16 added 900 ms. Its profile is flat, so [offloading](offloading-the-engine.md) could do no more.

## The options

| Option | Outcome |
|---|---|
| Shards by peer machine | Argued. All would share each endpoint, so leaves and withdrawals would become barriers. |
| Cells under one failure detector | Argued. The detector, the seats and the ledger would have to be taken out of the engine, and every verdict passed between threads. |
| Several agents on a host | Measured earlier. Neighbours lose their rings, budgets multiply, and copies of a checkpoint share a host. |
| **Whole engines as threads** | Built. Leases, links, leaves and the ledger are unchanged, so a stuck engine is lost like a stuck agent. With one engine the simulation's output is the same. |

What the choice needed:

- **Numbers.** Engine E of machine M is `E * machines + M`. With consecutive numbers, an engine in the middle would be watched only by its siblings, which a cut doesn't part from it.
  Launchers keep the table of whole machines, and the agent derives its own from that.
- **Rings.** A ring belongs to its receiver's engine. The sender's engine counts the pair's messages, and sends that count in a frame once all have been acknowledged. Segments then work as before.
- **Budgets.** Equal parts would have refused a region that fits the machine. So regions and envelopes draw on shared counts, and only the cache of pins is divided.
- **Ports.** Each engine has its own, so no engine reads for another.

## The figures

Milliseconds added to the step at 2 x 16, in three alternating runs on quiet virtual machines of 32 cores.

| Engines | Heavy | Ordinary | Short |
|---|---|---|---|
| 1 | 921, 893, 887 | 95, 82, 84 | 6.0, 6.0, 5.9 |
| 2, never saturated | 591, 601, 591 | 93, 97, 90 | 4.8, 4.6, 5.1 |
| 2, with `ORRERY_OFFLOAD=always` | 461, 490, 468 | | |
| 3, never saturated | 448, 436, 473 | 120, 122, 138 | |
| 4, never saturated | 410, 378, 414 | 146, 142, 143 | 6.0, 6.2, 6.4 |

A second series had a noisier host. Its code had also gained reads that an owner answers, and saturation for the engines of a dense machine. **Which of those cost the heavy step 200 ms was not found out.**

| Engines | Heavy | Ordinary | 1 MB between neighbours, us | 16 MB |
|---|---|---|---|---|
| 1 | 1,111, 916, 912 | 126, 97, 93 | 125, 127, 231 | 1,749, 1,619, 1,834 |
| 2 | 815, 705, 654 | 116, 110, 105 | 741, 404, 440 | 3,777, 2,207, 2,075 |
| 2, with `ORRERY_OFFLOAD=always` | 664, 701, 675 | | | |
| 2, saturated but with no offloads | 759, 841, 755 | | | |

So the offloading of reads stays: it gains about 100 ms beside the split. Collectives were the same within the noise.

The agent's time for a step of 128 ranks was measured once for each number, on five cores of a loaded host, where one engine needs 3,679 ms. Four needed 3,850 together, and sixteen 9,362.
**The guess that the total would fall was wrong.** The likely reason is that batches thin out, as each engine talks to many more. By arithmetic each of four has 960 ms, and each of sixteen 590.
A later default might be one for every 16 ranks that have cores of their own, unless `--listen` names a port, since a firewall may pass no more. That is argued, as no host here has the cores for two machines of 32.

## What stands in the way

The targets for 128 ranks, 200 ms for the busiest engine and 1,300 for all, are far off.

- Siblings talk by TCP. A stream in memory would save their system calls, and one connection for each pair of machines would restore the batches.
- Long messages between siblings take lanes. `PairBroker::begin_transfer` needs a frame to start the sender's chunks, and one by which that declines.
- Each engine has windows for the whole port. Engines share it as TCP does, so on a slow link one with many transfers may miss promise 5.
- A job of 500 machines with eight engines has 4,000 to the detector. That was not simulated.
- An agent that ranks start, under `mpirun` or `srun`, has one engine. So has one with a card, real or emulated.
- In the simulation each engine has budgets of its own, and fails by itself.
