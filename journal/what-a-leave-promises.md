# What a leave promises

**The problem.** The contract says that what a clean leaver sent successfully stays receivable. In 8 of 20,000 seeds of the simulation it did not, and the
check had an excuse for each. There were two causes.

- **The leave succeeded without being heard.** It waited for each linked machine to acknowledge it *or be lost*. A machine behind a cut took the leaver for
  lost, set its messages aside, and never heard better if the leaver's machine was then switched off.
- **A successor dropped them.** In seed 12964 the leave was heard. The agent was then replaced, and gave the same slot to a new endpoint. The receiver
  treated that like the successor of a dead rank: it reported a death, and dropped what had been sent.

The options that lost were argued, not built.

## A leave that can't reach a peer

| Option | |
|---|---|
| Wait until the machine is back | It may never be, and no operation may wait more than 5 s for a lost peer. |
| Hand over a lost peer's messages anyway | The contract forbids it: the receiver has been told of the loss, and may have recovered without them. |
| Leave the word with other machines | It helps with a cut between two machines, but not when the leaver's is cut off from all. The call could still not claim success. |
| Fail whenever any machine is lost | Simple, but after one crash every rank of the job would get an error that means nothing to it. |
| **Fail if a machine is lost before it acknowledges, or was lost already and may keep messages of this endpoint** | Chosen. It costs each endpoint one bit for each machine, set when an eager send succeeds. Other sends succeed only once they are received. |

An error means "outcome unknown", as everywhere. The agent still tells the machine if it comes back. Giving a peer up does not spare a later leave the error,
because the peer may be alive and would lose messages.

The simulation now checks that a leave's error has a cause, and that found a race in 2 of 20,000 seeds. An agent exited at the end of the job with its
acknowledgement unsent, and the other's leave waited 3.5 s for it. That had always happened, and had passed for a success. An agent now says that it has
finished only when its leaves have been answered, and stays until a machine of another job has acknowledged all that it was told.

## A successor in a leaver's slot

An envelope names its source by slot, and the completion took the incarnation from the directory. So a kept message could not outlive its slot's occupant.

| Option | |
|---|---|
| An incarnation in every envelope | 8 bytes more for each of up to two million, for a rare case. |
| Hold the successor back until the leaver's messages are received | One message that nobody wants would keep a rank out for good. |
| **Mark the messages when the successor appears, and put the incarnation where the ticket was** | Chosen. It takes one spare bit and one walk of the queues. The ticket is of no use once its sender has left. |

The successor is reported as `restarted`, without a `lost` before it. A loss would fail wildcards, which the contract rules out for a leaver. So a program that
waits only in wildcard receives, and expects ranks that have left to come back, has to look at its events too.

## What is left

Only linked machines hear of a leave. One that never had business with the leaver's machine still presumes the rank present, so if that machine then crashes, its
wildcards fail for the leaver as well. No message is lost by that. Telling everybody would take a connection between every pair of machines at the end of each job.
