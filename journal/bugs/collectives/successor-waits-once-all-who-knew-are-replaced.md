# A successor's collective waited once all who knew of a failure were replaced

**How it showed.** A barrier failed at rank 0 for rank 1's death, and rank 0 was then restarted too. Rank 1's successor entered a barrier in that context, which waited with no error while rank 0's successor stayed out.

**Found by.** A fault test with real processes.

**Cause.** An agent kept the closed contexts and broken groups of an endpoint only for as long as that incarnation lasted.

**Fix.** A rank's seat keeps them for its successors, whose agent then refuses sends and answers questions as it did for the predecessor. A successor that waits also asks its own agent.

**Cost.** A job whose ranks have all been restarted can't use a context again that had failed, just as it couldn't while one of them lived.
The knowledge ends with the agent. If the agents of all who knew are replaced as well, no member can tell the context from a new one: its collectives work if all enter them, and wait otherwise.

**Test.** The case of this name, with either rank's successor as the one that enters.
