# The fault checker accused a wildcard after a leave that was heard without a trace

**How it showed.** Now and then the job `full/ending-10` reported `wildcard`: "waiting 5 s after kill-agent of rank 2". Rank 2 leaves behind a short one-way cut, and its
agent is killed during the leave, which ends in `agent_lost`. Rank 5 got no event about rank 2, and its wildcard went on waiting.

**Found by** `make faults`. A reviewer of the record found that Orrery was right.

**Cause.** Word of the leave had got out, so rank 2 had not died, and no wildcard was to fail for it. After such a leave, each witness must within 5 s do one of two things.
It loses the leaver, with an event and a failed wildcard. Or it knows that the leaver left: it gets `peer_left` and no `lost`, and can receive every successful send.

The checker accepts the second only if an operation that names the leaver has ended in `peer_left` in that time. A leave brings no event, and rank 5 is no neighbour of rank 2,
so it never named it after the end. The record lacked the evidence. [api.md](../../../docs/api.md#leaving) was wrong too: it said that all peers drop such a leaver's messages.

**Fix.** With `--roll-call`, each rank of the client probes every other once a second, from the job's end until it leaves. The probes don't wait, take no message and draw no random number.
Only the four jobs `ending-*` that kill an agent have the option. Their three machines are all linked already, so it adds no first contact.

The checker's rules are unchanged. To excuse every leave that ends in `agent_lost` would have been simpler, but would pass a witness that hears of neither a leave nor a loss.

**Cost.** Five probes a second for each rank, in those jobs. A witness that hears of the leave only after its last probe within the 5 s would still be accused.
A probe names its peer, so where a link is not open, it could hide a loss that is noticed only once the peer is named.

**Test.** Without the probes, `ending-10` had the violation in 2 of 10 runs. With them it had none in 20. In 6 of those, the probes were rank 5's only evidence of the leave, and in the other 14
it lost rank 2. Two tests in `tests/faults/checker/leaves_test.cpp` hold the checker to the rule: `AProbeShowsInTimeThatALeaveOutlivedItsAgent` and `ALeaveThatOutlivedItsAgentStillOwesItsMessages`.
