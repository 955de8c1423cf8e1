# A link that damages some packets is given up for a long slice

**How it showed.** A link that has been carrying blocks begins to damage one packet in a hundred. The two machines lose each other after 2.6 s, though 99% of the packets pass. Blocks of 64 KB get through. So did those of 16 MB in 10 runs of 11, if the link was noisy before the first.

**Found by.** The independent test of transfers between machines, by a model.

**Cause.** Puller::Transfer::take_range (src/core/transfer/puller_turns.cpp) asks for a gap whole, and before anything else. So the slices of up to 2 MB that were under way keep their length, however often IngressScheduler::damaged halves the window. None of them ever lands, and DamageWatch takes that for a cut.

**Fix.** A gap is cut like any other range. Two more slices ignored the damage: a transfer of up to 256 KB always went whole, and none was shorter than 32 KB.
So each source now has a longest slice, which damage halves, down to 2 KB, and which a quarter of each landed slice raises again.

**What went wrong at first.** With one packet in six damaged, one block of six took until 14 s after the noise had ended. That was not traced. The likely cause is that each connection asked for a whole window of short slices,
and that those fetches piled up in the control stream. So while slices are under 32 KB, only eight are asked for at a time.

**Cost.** After one damaged slice, the next few have 1 MB instead of 2.

**Test.** The case of this name.
