# A direct connection took another connection's record

**How it showed.** A card or middlebox sends a packet with a stale payload, that of another pair's direct connection. The receive succeeds with the other pair's message, as if its own peer had sent that. The real message is never delivered, though its send succeeds. There is no error and no warning. The two records need the same length and count, which is usual in a stencil, whose pairs send alike in each step.

**Found by.** The independent check of the core's promises, by a model.

**Cause.** A record's checksums started from 0 on every connection, and it names neither its connection nor its ends.

**Why the checks missed it.** The tests' damage changed bits. It never put one sound record in the place of another.

**Fix.** The head's sum starts from a seed, made of the connection's id and the writer's and reader's incarnations. It covers the payload's sum. [Control streams and lanes](control-stream-takes-another-streams-record.md) had the same fault.

**Cost.** A change of the wire, but no further bytes or work for a record.

**Test.** The case of this name, and `DirectStream.TakesNoRecordOfAnotherConnection`.
