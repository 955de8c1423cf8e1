# A cancel amid a million sends delays other ranks

**How it showed.** Over Orrery, a rank cancelled a million unmatched sends in no order. A message between two other ranks took 319 and 364 ms, against 9 to 12 ms when it cancelled from either end. With a compiler on the same cores it took up to 2 s.

**Found by.** A measurement of [the index by ticket](mpi-cancels-behind-a-kept-send-stall-other-ranks.md).

**Cause.** The index is built as searches pass the envelopes, and one recall's search was one step of the agent's. That came once, until the queue had been empty. A recall of a message that had matched meanwhile passed them all too.

**Fix.** A search passes 64 places at a time. A recall that needs more waits in the `Recaller`, outside the stream, and gets about 1 ms of each round. It is dropped with its link's epoch.
An index from the start would have passed the 96 B of an envelope in every flood.

With the other ranks' receives posted ahead and their buffers observed, the latest of 500 messages took 19 to 36 ms, in 10 jobs on three cores of a busy host.

**Cost.** In a queue of more than 64 places, a receive can still take a message whose recall has arrived and waits. That cancel fails, as if it had come later. The agent is as busy as before, for 200 ms or more.

**Test.** `ManyRecalls.OneFromTheMiddleCostsTheAgentNothingAndNothingWaitsForIt`, in simulated time. The case of this name times `MPI_Recv` in a rank that yields its core. After that fix it gave 15 to 36 ms in 7 of 15 jobs, and 245 to 895 ms in the rest.
In the one of those that was looked into, the delay grew by some milliseconds with each message, which suggests a rank that gets one turn for each time slice of the busy agent.

The search has since moved into the receiving rank's matcher, where it was one step again, and 2 of 16 jobs gave 223 and 239 ms. That is as long as the step took, so the yielding rank had probably shared its core.
With [the step cut to under 20 ms](mpi-cancel-amid-a-million-sends-holds-up-its-receiver.md), 27 jobs on a busy host gave 16 ms at most.
