# A burst of news about peers froze the agent

**How it showed.** With 40,000 receives posted for a live peer, a roster of 5,000 endpoints that had left froze the agent until its ranks killed it. So did 64 deaths beside a million receives.

**Found by.** The audit of 99c9612.

**Cause.** Each leave or loss collected and sorted every posted receive, and a loss walked every waiting message. All the frames of one read were handled without a pulse.

**Fix.** Receives are listed by source, so news costs two looks for each source and touches only the receives that it may fail. Waiting messages are found through a view by source, which the first loss builds. The leave of an endpoint that was never known here walks no operations. What remains, such as a walk of the outbox, is spread over rounds: a stream's `Stint` looks at the clock before each member frame.

**Cost.** 8 B and a hash lookup for each posted receive, and after a loss 8 B for each waiting envelope.

**Test.** `ManyReceives.CostNewsOfAnotherPeerTwoLooks`, `DeepQueue.ShowsALostPeerOnlyItsOwnMessages`, and the case of this name.
