# Under a tight `ulimit -d`, a rank with an empty heap can lose confirmed messages

**How it showed.** A rank's heap is empty for two seconds, while its neighbour sends it empty messages in thousands of new contexts. It loses all of them and its agent, though their sends have succeeded and nothing has died. docs/limits.md admits that.

**Found by.** The independent test of the last fixes to teams and to matching without memory, by a model.

**Likely cause.** ReportReader::finds_memory is asked once for a notice, but PairReceiver::read and drain_and_remove (src/core/match/pair_receiver.cpp) then take a whole ring. The matcher throws `bad_alloc`, and ReportReader::give_up ends it.

**Fix.** None has been tried. The finder's idea: Have the estimate for a notice count the records of the ring that it will read, each as a new context. Not tried.

**Test.** The case of this name, which is marked as open.
