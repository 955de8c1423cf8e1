# The agent aborted when it could not start a worker

**How it showed.** A rank took all the threads that the user's limit left. At the machine's first large transfer the agent aborted, and lost all that it held.

**Found by.** The audit of 99c9612.

**Cause.** The copy workers were started at that transfer, and nothing caught the refusal.

**Fix.** They start with the agent, which ends with a clear message if it gets none. One that is refused later is done without, and asked for again.

**Cost.** An agent that never moves a block has idle workers too.

**Test.** The case of this name.
