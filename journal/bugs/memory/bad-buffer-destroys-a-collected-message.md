# A bad buffer destroyed a collected message

**How it showed.** Among over 40 machines, a message of 64 KB stays behind its envelope, and is being collected when a receive matches it. That receive's buffer is then protected. The receive fails with `bad_buffer` and the message is gone, but its send succeeds.

**Found by.** The independent test of suspected and documented bugs, by a model.

**Cause.** The agent let the send succeed as soon as it had collected the payload, while the matcher had already given the message to a receive for good. Two more paths did likewise: a message of up to 8 KB whose copy was left to the progress thread, and a fetched payload of that size which came with its completion.

**Why the checks missed it.** The simulation's `may_use_up_message` excused every payload that came in a notice, and every short one. Its checker now fails any run in which a bad buffer takes a message whose send succeeds.

**Fix.** A `wire::CollectionMark` in shared memory settles whether the match or the send's success comes first. After a match the payload is only *offered*, and its copy decides the send. Otherwise the match is tentative, and the message stays in its queue. The agent can't just ask the matcher, which may be stopped.

A short message is copied at once if its buffer is in memory, and else the buffer's rights are checked first. Making those copies tentative too was rejected, as it would break the case `stuck-payload-keeps-its-place`. So a buffer that goes bad between that check and the copy still loses such a message; docs/limits.md says when. No fetched payload goes with its completion any more.

**Cost.** Atomics on shared words for each collected payload, a system call for a short message that the progress thread places, and a write by the agent for each short payload that is fetched after a backlog. The channel and its notices have changed. Speed was not measured.

**Test.** The case of this name, `Collector.ABadBufferTakesNoMessageWhoseSendSucceeds`, `PlacerTest.EveryThreadFindsAShortMessagesBadBufferAtOnce` and `BadInput.ASmallReceiveWhoseBufferHasGoneBadLeavesItsMessageOrFailsItsSend`.
