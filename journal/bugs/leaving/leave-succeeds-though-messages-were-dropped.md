# A leave succeeded though its messages had been dropped

**How it showed.** A rank sent a message, its agent was replaced while it computed, and its leave then succeeded. The receiver had dropped the message.

**Found by.** The audit of 99c9612.

**Cause.** Only the dead agent knew that anything had been sent.

**Fix.** The session remembers that a send succeeded under an agent that was lost. The leave goes ahead, but gives `agent_lost`. Acknowledging the endpoint's own return ends that, since the application then knows that it is a new incarnation.

**Cost.** A leave can now fail where every message had in fact been received.

**Test.** The case.
