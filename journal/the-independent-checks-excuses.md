# The independent check's wrong rules and its excuses

A review by a model listed the rules of [the independent check](../tests/promises/README.md) that were known to accuse wrongly, and the excuses that had been added after a failing run.
Another model held each against the documents, without reading the product's source. `borders.py` has a made-up record for each rule of the independent check below, with plants that break one condition each. The old rules misjudge nine of these variants.

## What was wrong

| Report | What holds now |
|---|---|
| *Error without cause*, seed 9501001 | A wildcard may get `peer_returned` if a failed leaver's successor has sent it a fitting message, and the event was given, and unacknowledged 3 s after the successor's join. With one rank made to acknowledge 4 s late, a real run gave 365 reports by the old rule and none by a first form of the new, which counted from the leaver's end. The review of the change, by a model, found that too loose, and the stricter form has only been tried on made-up records. Why the rank of 9501001 read its event so late is still not known. |
| *A successor came with no loss or leave before it*, seed 9501011 | To the survivor of an agent, a neighbour that had left when it attached is a leaver under any incarnation. The rule also demands the `lost` that api.md promises if the successor comes before the survivor has acknowledged its own loss, which it had not. That seed did not repeat the report, so only the made-up record shows this. |
| *A group did not grow by a live address* `[its agent had been replaced]` | Such an address is not live, so `peer_died` is right, and no other cause. A fault must have hit the whole machine after the address was made. The note had also fitted the first address of the new agent. |
| *A collective hangs*, seeds 6100048 and 12700210 | The rule is unchanged. The workload could let a successor into a round whose other members had read its predecessor's address, and these give up when `add` refuses that. Keeping a process out of a round that is older than its address was tried, and the review of the change, by a model, refused it. **The cause is still only inferred:** with the window widened to 40 ms, 49 kills gave no hang, with this change or without it. So another such report must be taken for a bug. |

## The excuses

The measure is docs/contract.md at 895818f. An excuse stays only if that shows the strict rule wrong. That runs seldom need one proves nothing.

| Excuse | The sentence that decides | Verdict |
|---|---|---|
| A failed MPI receive has taken an unfinished send's message | "This is the order of matching, as in MPI, wildcards included; receives match in the order posted. It is not the order of completion" | **Kept, and narrowed.** A receive may match a long message, a later one complete with a short one, and the sender die. Nothing was skipped, as in [8400048](the-last-check-of-version-0-2.md#the-silent-hole-of-8400048-was-the-checks). But a message is delivered "never after the receiver has been told of that loss", so the later receive must now be posted before the failure. MPI doesn't show the match, so a real hole of just this shape would still hide. `ranks` sees its matches. |
| A rank that gives itself up loses its messages to itself | Messages "are dropped when a successor appears or the application gives the peer up." | **Kept,** here and in the checker of `make faults`, which is unchanged. |
| A rank that was only stopped loses successful sends to itself | "They become receivable again, in order, if that same incarnation resumes" | **Removed,** for `ranks` and `endpoints`. What api.md says such a process "may have lost" in a stop can thus only be a send that failed. |
| A collective fails with a larger group of its context | "A wildcard receive fails within 5 s of losing any member of its context, naming that member [...] Collectives fail the same way." | **Kept, and narrowed.** The loss is the context's. The excuse had let such an error name anybody, and now a sound member is a violation. |
| Such a collective names nobody | The same: "naming that member" | **Kept, and narrowed.** An error's `peer` is a rank in its group, and that member has none. The strict rule would demand that another be named. api.md at that commit says `no_rank`. The outsider must now have had a fault. Whether the error's text names it is not recorded. |

## Larger jobs

The workloads stop at 24 ranks. The cases `mpi-large-world-outlives-a-killed-rank` and `large-team-outlives-a-killed-rank` take 132 processes on 66 machines through one kill. They judge results and hangs, but no deadline.
