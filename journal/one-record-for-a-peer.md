# One record for a peer, and one for a machine's loss

## The problem

**Order.** News of a peer came by the stream, a roster, a pong, an address, the ledger or hearsay. Each route changed the `Member`, and some of an endpoint's six containers about peers, in its own way and amid its effects. Some 80 bugs came of that state, many from two routes in an order that nobody had tried.

**Cost.** A loss was kept for each pair of a near and a far rank: five records to the rank, and about twice that for the acknowledgements and the return. So [a crowded machine stalled](bugs/membership/crowded-machine-stalls-when-cut-off.md), and at 4 x 700 ranks a returning agent worked for 8 s.

## The design

- **Each route gives a `Fact`,** and `join` returns the new Member and its events. It is pure, so `MemberFacts` tries every history of up to six steps, told by every choice of its rosters, with another route's fact at every place.
- **An endpoint has one `PeerRecord` for a peer.** Records are values in `Runs`, so consecutive peers whose records are equal share one. An incarnation is kept as it would be in slot 0, and a run shares its serial.
- **The rules are written once, for a run.** They look at its first peer. `Endpoints::for_each_run` splits wherever a rule could tell two peers apart, and a lone peer is a run of one.
- **The matcher** applies a run's notice to the peers that it has records of, and keeps the run for the others. **`PeerLog`** keeps runs too, and makes each event as it is taken.
- **Acknowledgements merge** as in Nagle's rule: one that continues an unanswered one waits for that answer, or for any other command.

## The options

Only the chosen ones were built. The others were argued.

| Question | Option | Verdict |
|---|---|---|
| Who shares a record? | Only peers that a rank has had no business with | It needs a second path with rules of its own, and gains nothing after an alltoall. |
| | Any peers that no rule tells apart | Chosen. |
| Where do acknowledgements merge? | In the agent, as it reads them | Still a command for each pair. |
| | In the library, until a timer | It delays a lone acknowledgement, and the messages that it frees. |
| | In the library, until the echo | Chosen. |

## What it gains

One machine of four freezes for 7 s and returns. The figures are the returning agent's processor time, with about 7 s of its idle ticks. The new ones are of one run on four cores of an overloaded host, and the old ones of eight quiet cores.

| Ranks on a machine | Before, ms | With runs, ms |
|---:|---:|---:|
| 128 | 247 | 308 |
| 368 | 1,535 | 391 |
| 700 | 8,068 | The job did not start on that host. |

The crowded machine's slowest exchange was 71 and 86 ms amid the losses, and 29 and 181 ms amid the returns, on the same host. Its bound is 50, so that case stays open.

With runs forced to a length of one, the new records and `join` printed exactly what the old code did for 150 seeds of each of six kinds of fault.
With runs, 12,200 further seeds of nine kinds failed only where the old code fails: 52 of 1,000 with `--leavers --holdups`, against 47, all for open bugs of slow memory.

## Wrong guesses, and what is left

- **It was to leave less code, and adds about 700 lines.** The flags of a Member turned out to be facts that don't imply each other, so they have moved into one function, and none has gone.
- **It was to close open bugs about leavers, and closes none.** Those are conflicts between promises, or need the library to count unread errors. None is a matter of order.
- **Runs in the agent alone were not enough.** `PeerLog` still took three tree nodes for each event, and 80 ranks did that on three cores at once.
- **Still by pairs:** a machine's own endpoints, ranks that die, leave or attach to a new agent one by one, slots that have been used again, and any endpoint with a stuck store. A return that is neglected for 3 s costs one notice for each pair. A test for survivors that attach to a new agent failed for that reason, and was taken out.
- **The ledger and a rejoin's `move_in`** still write Members without `join`, and the simulation still has a model of the library instead of `rank::Session`.
