# Small send waits for its receive after a backlog

**How it showed.** A send of 8 to 64 KB normally finishes without a receive. If the control stream is backed up for some milliseconds as it leaves, it waits for its receive for good, with the receiver's budget nearly empty. So a program that waits for its small sends, or flushes them, before the peer receives works until one short pause or burst, and then hangs with no error. A leave waits for such a buffer-only send too.

**Found by.** The independent test of a record against every promise, by a model.

**Likely cause.** Selector::choose (src/core/message/selector.cpp) returns {Protocol::pull} for StreamLoad::backed_up, without `collectable`. The other fallbacks for up to 64 KB set it. So the receiver keeps only the envelope, and nothing fetches the bytes once the backlog has gone.

**Fix.** None has been tried. The finder's idea: Set `collectable` there. From the code, messages of 64 to 256 KB have the same fault: they are eager on an idle stream and need a receive on a busy one. Collect those too, or state the length up to which a send never needs its receive.

**Test.** The case of this name, which is marked as open.
