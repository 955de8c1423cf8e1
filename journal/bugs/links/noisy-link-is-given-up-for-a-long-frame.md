# A link that damages some packets is given up for a long frame

**How it showed.** On a link that damages one packet in 35, a message of 256 KB makes the two machines lose each other. Messages of 16 KB get through the same link without an error.

**Found by.** The independent test of transfers between machines, by a model.

**Cause.** Such a message is one eager frame, and a new connection resumes at `Link::received`, which Engine::read (src/core/frames.cpp) raises only by whole frames. The records of a frame that have passed their checks go with the connection, in StreamReader. So a frame needs 256 KB in a row without damage, however short CheckedWriter makes its first records.

**Fix.** From the third connection that brings only a part of the same frame, the link keeps that part (`UnfinishedFrame`), and its hello asks for the rest. The `DamageWatch` counts that as progress.
This is in the engine, so it also serves where resets end the connections. The first two tries keep nothing, because a sender voids a stopped rank's frame by changing its header for the next connection.

**Cost.** One more copy of such a frame. If its rank is stopped after the third try, the send's error waits for the rest of the frame.

**Test.** The case of this name. It also held with one packet in six damaged.
