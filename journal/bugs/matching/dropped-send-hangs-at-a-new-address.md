# Dropping a send hung if it was waiting for a new agent

**How it showed.** A machine's agent was replaced during a harmless cut. A rank got the address of a new endpoint there, posted a large send and dropped it. The destructor never returned, though the cut healed.

**Cause.** The Resolver holds such a send until the new agent is met. The request's record did not say so, and the order to abandon it was ignored. The send then started as an ordinary one, and waited for a receive.

**Fix.** The record says that the send is held, and that it was dropped. It is abandoned as soon as it starts, so it keeps its place in the order, and its receive fails with `message_withdrawn`.

**Cost.** None. As for a send whose envelope is on its way, the destructor waits until the machine answers or is lost.

**Test.** `tests/cases/dropped-send-hangs-at-a-new-address`, and `Resolver/UnmetStart.ASendThatIsDroppedMeanwhileEndsAndKeepsItsPlace`.

**Found by.** A tester of the core.
