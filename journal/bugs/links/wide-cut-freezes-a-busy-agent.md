# A wide cut froze a busy agent

**How it showed.** A rank had 100,000 sends or reads waiting for a live peer when its machine lost 198 others. In the simulation that took 210 ms of the agent's time without a break. With 100,000 claims it took 3.1 s, and with receives in 100,000 contexts 73 s. The time grows with the product of the two numbers, and from some seconds on the ranks would kill their agent.

**Found by.** The developer, while fixing [a burst of news](../membership/agent-frozen-by-a-burst-of-peer-news.md).

**Cause.** The loss of a machine or a peer walked every operation of the `Outbox` and the `Puller`, and every context and claim of each endpoint. All the losses of one cut fall into one tick.

**Fix.** Both list their operations by machine, and a loss walks only that list. The leases that end in one tick are given up together, so contexts and claims are walked once for all. The same losses take 2 ms, or 40 ms with the claims.

**Cost.** 8 B for each operation. Those that a loss ends now end in the order in which they began.

**Test.** The case of this name.
