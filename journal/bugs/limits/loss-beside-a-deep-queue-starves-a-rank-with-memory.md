# Loss beside a deep queue starves a rank with memory

**How it showed.** A rank under `ulimit -v` has 48 MB to spare, and keeps 300,000 messages of a live peer. Another peer dies, of which it keeps one message. The rank never hears of the death, and from then on none of its sends finishes and no message reaches it, though its heap works and its reserve is untouched. 1eade504 holds.

**Found by.** The independent test of the fixes to matching, by a model.

**Likely cause.** src/core/match/matcher.cpp, `Matcher::memory_for_rare`: it asks for 224 B for each kept message of all peers, if the lost one has any. That is 67 MB here, to move one envelope. `reserve::could_allocate` wants that from the reserve or the heap alone, so `ReportReader::finds_memory` starves the reader. `ReportReader::review_memory` goes on asking for the first `bytes_awaited_`, so receiving the kept messages doesn't lower the demand either.

**Fix.** None has been tried. The finder's idea: Count only the messages of the peers that the round of news is about, and work the demand out again at each review.

**Test.** The case of this name, which is marked as open.
