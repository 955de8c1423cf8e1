# Direct connection takes another connections record

**How it showed.** A card or middlebox sends a packet with a stale payload, that of another pair's direct connection. The receive succeeds with the other pair's message, as if its own peer had sent that. The real message is never delivered, though its send succeeds. There is no error and no warning. The two records need the same length and count, which is usual in a stencil, whose pairs send alike in each step.

**Found by.** The independent check of the core's promises, by a model.

**Likely cause.** src/core/match/direct_stream.cpp: `checksum_of` and the payload's sum start from 0 on every connection, and a record names neither its connection nor its ends. So any connection's record is sound on any other, and `DirectConnection::take_message` takes and acknowledges it if its count is the next one.

**Fix.** None has been tried. The finder's idea: Start the sum from a value of the connection and its direction, such as one from the handshake's nonces. Do the same for a control stream's record (`RecordHeader::of` in src/wire/records.hpp) and a lane's slice, whose sums start only from their own numbers. With three machines and the protocol eager, such a card put one wrong halo through a control stream in 2 of 4 runs. This case does not cover that, and lanes were not tried.

**Test.** The case of this name, which is marked as open.
