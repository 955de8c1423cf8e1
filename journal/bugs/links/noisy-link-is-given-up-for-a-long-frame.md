# A link that damages some packets is given up for a long frame

**How it showed.** On a link that damages one packet in 35, a message of 256 KB makes the two machines lose each other. Messages of 16 KB get through the same link without an error.

**Found by.** The independent test of transfers between machines, by a model.

**Likely cause.** By reading: such a message is one eager frame, and a new connection resumes at `Link::received`, which Engine::read (src/core/frames.cpp) raises only by whole frames. The records of a frame that have passed their checks go with the connection, in StreamReader. So a frame needs 256 KB in a row without damage, however short CheckedWriter makes its first records.

**Fix.** None has been tried. The finder's idea: Keep the checked start of a frame across connections, and resume behind it. Choosing no long eager payloads after damage would not help the frame that is in the stream already. Answers and writes of up to 64 KB are single frames too.

**Test.** The case of this name, which is marked as open.
