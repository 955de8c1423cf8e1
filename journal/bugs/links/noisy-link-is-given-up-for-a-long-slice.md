# A link that damages some packets is given up for a long slice

**How it showed.** A link that has been carrying blocks begins to damage one packet in a hundred. The two machines lose each other after 2.6 s, though 99% of the packets pass. Blocks of 64 KB get through. So did those of 16 MB in 10 runs of 11, if the link was noisy before the first.

**Found by.** The independent test of transfers between machines, by a model.

**Likely cause.** Puller::Transfer::take_range (src/core/transfer/puller_turns.cpp) asks for a gap whole, and before anything else. So the slices of up to 2 MB that were under way keep their length, however often IngressScheduler::damaged halves the window. None of them ever lands, and DamageWatch takes that for a cut.

**Fix.** None has been tried. The finder's idea: Cut a gap to `most` as well, and keep the rest as a gap. Puller::probe then needs no exception for gaps. Resets that come faster than such a slice can pass, as on a link that has become slow, meet the same gaps.

**Test.** The case of this name, which is marked as open.
