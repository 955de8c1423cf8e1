# A late joiner was not told of messages that were lost with its agent

**How it showed.** Under `continue`, rank 0's send to rank 1 succeeded before rank 1 had joined, and so did rank 0's leave. Rank 1's agent was killed and replaced, and rank 1 joined.
Its receive gave `peer_left`, it had no event, and the job ended with 0. Nobody was told that a confirmed message was lost. If rank 0 stayed and sent again, rank 1's first receive took the second message.
That broke promise 2: "A failure leaves no silent hole".

**Found by.** A tester of the fixes to errors.

**Cause.** An agent takes messages for a seat that nobody has taken, and they die with it. `Engine::attach` told only a survivor of that loss.
`restarted()` had been the one sign, until [it was rightly made false](first-run-of-a-rank-is-told-it-has-restarted.md) here.

**Fix.** A rank whose seat an earlier agent has held for it is treated like a survivor. Every peer is `lost` with `agent_lost` and then returns, and naming a leaver gives `agent_lost` until the rank has acknowledged its own loss.
The same goes for a process that joins again because the agent died in the midst of its join. That case was read from the code, and has no test. A restarted rank gets no such events, as nothing was ever confirmed for it.

**Cost.** Such a rank must acknowledge its events before it can talk to anybody, even if nothing had been sent to it. The world's collectives failed in it already.

**Test.** `tests/cases/late-joiner-is-not-told-of-messages-lost-with-its-agent`, in both forms. The simulation's check of false losses now allows `agent_lost` for such a rank, [once for each peer](../../comparing-the-checks-with-99c9612.md).
