# Under a tight `ulimit -d`, a rank with an empty heap can lose confirmed messages

**How it showed.** A rank's heap is empty for two seconds, while its neighbour sends it empty messages in thousands of new contexts. It loses all of them and its agent, though their sends have succeeded and nothing has died. docs/limits.md admits that.

**Found by.** The independent test of the last fixes to teams and to matching without memory, by a model.

**Cause.** ReportReader::finds_memory is asked once for a notice, but PairReceiver::read and drain_and_remove (src/core/bypass/pair_receiver.cpp) then take a whole ring. The matcher throws `bad_alloc`, and ReportReader::give_up ends it.

**Fix.** `PairReceiver::take_records`, through which every read of a ring passes, asks for memory before each batch, and so does a direct connection before each message. A notice that needs a ring to be read or sealed first
stays unread until that has been done. The finder's idea, to count each record as a new context beforehand, was not taken: the sender can add more meanwhile, and probes and cancels read the rings too.

**Cost.** One call for each batch of a ring, in place of one for each poll, and one for each direct message.

**Test.** The case of this name.
