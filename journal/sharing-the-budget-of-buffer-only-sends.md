# Sharing the budget of buffer-only sends

**The problem.** A buffer-only send keeps its copy until it is delivered, or until its peer is reported lost. The budget was one
counter. So a rank that kept sending to a machine that had died filled all 64 MB, and for the seconds until the loss was detected,
every buffer-only send to a live peer got `try_again`. The contract says that a lost peer holds nothing that the others need.

Three demands pull against each other. The total must stay within the budget, a program with one peer wants all of it, and the copies
can't be dropped early, because a pause of 2 s must lose nothing. No rule meets all three. The options below were argued or
calculated, and only the last was built. The figures are for 64 MB.

| Option | One peer gets | A live peer gets, beside 1, 8 and 32 dead ones | Why not |
|---|---|---|---|
| A budget for each peer | 64 MB | 64 MB | The total grows with the job. |
| Leave out the peer that holds most | 64 MB | 64 MB, nothing, nothing | It doubles the memory, and a dead machine has several ranks. |
| Leave out peers whose lease is stale | 64 MB | 64 MB, after a second | The total has no bound, and the first second is as before. |
| A fixed share of an eighth for each rank of the job | 56 MB | 8 MB / ranks | That is 200 B in a job of 40,000. |
| A peer may hold eight times what is free, as in a switch's dynamic threshold | 57 MB | 6.3 MB, 1 B, nothing | Each dead peer leaves a ninth of what it found. |
| **Seven eighths are first come. Then a peer may hold what is free, divided by the number of holders.** | 56 MB | 2.6 MB, 182 KB, 14 KB | |

The dead peers here are flooded one after another, which is the worst order. The kept rule leaves 2 / (n + 1) of the last eighth then, which
shrinks slowly and needs no knowledge of machines or of failures. If they are sent to in turns, as halos are, they take none of it.

**What it costs.** A program with one peer has 56 MB where it had 64. Each send looks its
peer up in a hash table twice. A long message to a live peer can still be refused until the loss is reported.

**The first version refused a message of 56 to 64 MB for ever,** although the contract's budget is 64 MB. One message may now take the
whole budget when nothing else is held. If its peer dies, live peers share only what it leaves until the loss is reported. Charging such
a message only 56 MB would have kept their shares, but the copies could then have reached 72 MB, so the total was kept instead.

**Requests were a second way to block the others.** Messages of 8 B would have used up the endpoint's 2 million requests with a quarter of the
budget, and then even receives are refused. A message now counts as at least 64 B, which is the block that it takes anyway.
