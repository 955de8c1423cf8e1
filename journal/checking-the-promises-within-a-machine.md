# Checking the promises within a machine

Matching moved into the ranks, and two ranks of one machine now exchange messages through a ring, by a copy from the sender, or through their agent.
The promises were checked again by somebody who had not seen the implementation, from the contract, the headers and a paragraph about the design.

## What the old plans missed

| Promise on the new paths | The old plans | Now |
|---|---|---|
| Order and exact delivery while a pair switches between its ways | Three sends of four named a protocol, and a pair had four in flight. Those hardly fill a ring. | Bursts of up to 512, mostly with no protocol, and with lengths around each threshold. |
| A dropped send's receive doesn't succeed with other bytes | One send in 200 was dropped, and no receiver was ever stopped in its copy. | One long send in eight is dropped, and receivers are held as they enter `process_vm_readv`. |
| A send to a dead rank fails | Only a cut or the loss of a whole machine made a success false. | `dead-peer`. The injector logs by when a killed process had ended. |
| A stopped rank delays nobody's cancel or withdrawal | Cancels weren't timed, and a withdrawal had 5 s. | `cancel` |
| A stopped rank delays no bystander | A few stops, which rarely found the rank in the library. | 80 stops of 200 ms at full load. |
| A probe keeps the order | Only in piles. | In every lane. |
| What a leaver sent stays receivable | One last message. | Hundreds, also after its successor has been acknowledged. |
| All of this with a rank on every core | No job had that layout. | Five jobs of `local`, and `--no-spare-core` for the other plans. |

## The first version passed because it was blind

Its first runs had 11 million operations and no violation. But the record of the first showed that no neighbour had posted anything after the kill in the round
"a rank dies while its agent is paused". Within half a second of the pause, every main thread was blocked in a drop or an `expose`, which may wait for the agent.
So the thread that watches a blocked rank now sends 8 B to each neighbour every 10 ms.

That was not enough either. In the records, most pairs completed no send at all during the pause. They had a message under way through the agent, and later ones apparently queue behind it.
Only 3 of 24 pairs went on. Ranks that are two apart now never send anything that needs the agent, and their sends succeed up to the kill.

A job of its own, with no call that can block, would have done both. It was not built, as it would have left out the mixed traffic in which the defect below lies.

## What it found

**Sends to a dead rank succeeded.** The ring refused them, as it should. They then waited for the paused agent, which on waking acknowledged a first batch before it noticed the death:
183 sends in the light job of `short`, 372 in `spare-core` and 111 in `no-cross-memory`, some posted over a second after the process had ended. One of the 372 needed no pause, and was posted 5 ms after the end.
It is a race, so the same rounds have also passed. The old checker had no such check, so we don't know whether the old design did the same.
Since d870cac, nothing is accepted for a rank that has died. With that fix, those three jobs and `no-spare-core` ran once each without the defect.

**A leaver was reported as lost, and its messages came all the same.** It left behind a cut and was restarted there. When the cut healed, its peers got `restarted` with the cause `peer_unreachable`
in place of `peer_left`, and one of them then received 90 messages from before the cut. The bytes were right, but the application had been told that they were gone. It happened in one of five runs of that round.

No run showed wrong bytes, a wrong order, a duplicate, a lost message or a missed deadline. With no spare core, no transfer of `local` was late, though one came within 1% of its bound.
With a spare core one was, at 1.09, in a run in which the host's stalls excused 59 others.
In the other plans, on eight cores of a busy host, three jobs were late after the host's stalls had been subtracted:

| Job | Late | Worst ratio |
|---|---|---|
| `piles-with-long-lines` | 4,299 of 373,000, where the old design had 2,717 of 425,000 | 3.28 |
| `piles-at-6000` | 2 of 929,000 | 1.12 |
| `forsaken`, beside three other jobs | 7 | 1.17 |

## Where the checker was wrong

Four alarms were false. Each was traced in the record first, and each fix has a test that shows what still fails.

- **A leaver's backlog was received after its successor had been acknowledged,** and `incarnation` objected. The contract keeps those messages receivable. The old traffic never left such a backlog.
- **A rank whose `join` was waiting for a paused agent** was owed a wildcard's error for a peer that died meanwhile, and that it never knew. A death is now excused only if a successor had started by the time that `join` returned. The first fix excused every death during a `join`, which a review found too loose.
- **A stopped rank gave itself up,** and `hole` missed a message that it had sent to itself. `give_up` drops exactly those.
- **A flush waited for over 5 s at the end of a job,** while the client was putting off its receives on purpose. The client now records that, as it does a long computation.
