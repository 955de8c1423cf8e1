# Matching in the rank

## The problem

One thread of the agent matched every message of its machine. Each post, each probe that found nothing, and each message between two neighbours crossed that thread, so a machine's rate could not grow with its ranks.
a74790d had moved matching into the rank before most faults were fixed, and was not kept. Both of its processes had the peers' state machine, and they disagreed.

This page is about the core's half: what the matcher and the agent say to each other. [Hosting the matcher](hosting-the-matcher.md) has the library's half, and the measurements of whole jobs.
Except where a figure or a failure is given, the choices here were argued and not measured.

## The design

The agent admits messages on credit, and alone decides who is lost. The matcher reads one ordered ring, so it does what the agent's own matching would have done, only later.

| Question | What was chosen | What else was weighed |
|---|---|---|
| How does the matcher know who is lost? | A **standing**: the errors that a peer causes now, worked out afresh from the agent's state, and replacing the last. Telling one twice is harmless. | Events that drive a second state machine, as in a74790d. |
| How does a receive avoid seeing half of a change? | A round's news is enclosed in two notices, and receives are deferred in between. Those that follow an acknowledgement wait for an echo. | Making the event and the standing one record. That doesn't cover an address that makes a peer lost, or a thousand peers lost at once. |
| How does it hear of leaves? | It asks once for each peer that a receive waits for. | Telling every endpoint of every leave, which is quadratic for a server whose clients come and go. |
| What about news that must wait for a stuck write? | The standing is marked as withheld, and the receives that it would fail simply go on waiting. | Sending the matcher's completions through the agent meanwhile. A success on its way there can be overtaken by the loss of its sender. |
| How is a late or forged fetch refused? | By a keyed hash in the ticket, in four bytes that such an envelope doesn't use. | A table of waiting sends in the agent, which would add at least 16 B to an envelope's 96. |
| Who decides at the cap? | The agent sends envelopes back unasked. Only picks wait for the rank, as `undecided` at their sender. | A copy of the posted receives in the agent. It can be stale, so a pick must be able to go back later in any case. |
| Who collects a payload that stayed behind? | The agent, without knowing of a match, so small sends to a stopped rank succeed. Exactly one notice ends each collection, and a fetch may take over one that hasn't been asked for. | Collecting only at the matcher's request, which needs a running rank. |
| What if payloads on their way to receives fill the budget? | The agent declines, and the matcher asks for the payload if it has room after all. | Nothing, and then a buffered send could wait for a receive though nothing was kept. |
| When is a receive indexed? | Only once a message has passed it by. | At its post, as before. |

The deep queues lost their prefetching, which depended on the agent's seeing the coming commands. Walking one no longer needs turns, as it delays only its own rank.

## What failed

- **Letting a slow copy block nothing.** The first version went on matching while the progress thread copied, and put the message back if the buffer turned out to be bad and nothing had matched since.
  That brought back [a fixed bug](bugs/memory/held-up-bad-buffer-destroys-a-message.md): an acknowledgement hands over many messages at once, so something always has. A pending copy of over 8 KB now stalls its context.
  That is coarser than the agent's trials were, which blocked only what the receive accepted. It needs no notes, and no search for the oldest pair.
- **Letting later receives pass a probe that asks the agent why it has missed.** The probe looked again after the answer, and took a message out of order, in about 200 of 12,000 seeds. It now keeps its place.
- **Asking only once a deferred probe had missed.** An acknowledgement that was made meanwhile then overtook the wildcards behind the probe, and they never failed. A probe that is deferred now asks at once.
- **A verdict that didn't acknowledge its pick.** The rank often answers before the agent's acknowledgement has left, and the sender then ignored the verdict. About 450 of 12,000 seeds failed.
- **Shutting a line for a pick that had ended at its sender.** A pass could cross that verdict, and each side then waited for the other. One seed of 3,000 with `--piles` hung. The sender now ignores such a verdict, and answers every invitation with a pass. One seed of 100,000 then showed that a line could still end just before that pass. Another showed that the next line of that machine was never told the searches, so the receiver now repeats them if that can be so.
- **Ignoring an acknowledgement that a withheld loss had overtaken.** Wildcards went on failing for the earlier loss, which gave the later one away before its writer's store had landed. Two seeds of 12,000 with `--holdups` showed errors of that kind.

## What it costs

A matcher alone, with a host that only copies 16 B, took these times on a busy EPYC host. Each is the best of 200 loops of 6,400, in one run. None allocated, or wrote a record.

| | ns |
|---|---:|
| A post, and the arrival that meets it | 79 |
| The same with a wildcard, or with a mask | 81, 107 |
| The same for 64 at a time, in order or in reverse, each | 98, 157 |
| An unexpected arrival, and the post that finds it | 121 |
| A probe that finds nothing | 26 |

`src/core` did not shrink. Without the collectives it went from 19,600 lines to 21,200, of which 4,100 are the matcher with its queues. So the agent's part is smaller, and `core::Endpoint` has no queue, claim or trial, but two processes need a protocol where one had a call.

The checks had to learn that reports are read late. They judge news by when it was put into the ring, and owe a stopped rank its errors when it runs again.
