# A halo waited behind small messages

**How it showed.** Eight ranks each sent 1,900 messages of 4 KB and then a halo. At 1 Gbit/s the halo took 500 ms, with a bound of 86.

**Found by.** The audit of 99c9612.

**Cause.** Envelopes keep their order, and payloads of up to 8 KB stayed with them until 8 MB waited for one rank. Leaving them behind sooner would have made their sends wait for receives.

**Fix.** In a backlog, a payload of 256 B or more stays behind if it would make others late: if a much shorter message waits for the same link, or if the other machine's acknowledgements say that
messages are finding no receives. A flood of equal, awaited messages stays eager. The envelope is marked, and the receiver's `Collector` fetches the payload without a match, while the budget has room. The halo takes 23 ms.

Three rules make such a send end as an eager one does. The envelope is an ordinary request to send until its payload is stored in it. Once the payload has left, only the answer or the loss of the link ends the send.
And the answer acknowledges the payload's place in the stream, which the receiver remembers, so a fence drops just the messages whose sends have failed.

**Cost.** A payload that stays behind takes three more frames and a round trip. Envelopes, acknowledgements, verdicts and finishes each have a new field or value. If such a payload can't be read, its send
fails only when it is received or dropped.

**Test.** `tests/cases/halo-waits-behind-small-messages`, `Fairness.HalosPassSmallMessagesToManyRanks`, `Fairness.SmallMessagesWithoutReceivesDelayNoOtherAndAreStillSent` and the tests `Collector.*`.
The simulation's random work seldom has such a backlog, so its seeds were also run with a build that leaves most payloads behind.
