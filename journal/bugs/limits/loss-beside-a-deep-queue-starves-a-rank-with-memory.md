# A loss beside a deep queue starved a rank that had memory

**How it showed.** A rank under `ulimit -v` has 48 MB to spare, and keeps 300,000 messages of a live peer. Another peer dies, of which it keeps one message. The rank never hears of the death, and from then on none of its sends finishes and no message reaches it, though its heap works and its reserve is untouched. 1eade504 holds.

**Found by.** The independent test of the fixes to matching, by a model.

**Cause.** Before news of a peer, the reader asked for enough memory to move the messages of all peers, from the reserve or the heap alone. It then kept that demand. No release had this.

**Why the checks missed it.** No test had a loss, a deep queue and a limit on addresses together.

**Fix.** `Matcher::memory_for` counts 208 bytes for each message of the peers in that round of news, and 16 for the index of any message. The reserve and the heap count together, and each review works the demand out again.

**Cost.** None. The sizes are estimates, so a rank can still starve a little sooner than it must.

**Test.** The case of this name.
