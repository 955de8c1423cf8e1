# A block is late beside a stopped rank's backlog

**How it shows.** In the simulation at 1 Gbit/s, six blocks of 4 MB wait for a stopped rank. As it resumes, their sender's block to a third machine takes 1.6 of its bound.

**Found by.** The developer, as what remains of [the same after a cut or a pause](block-is-late-beside-an-outages-backlog.md).

**Cause.** The blocks are matched only when the rank resumes, so its agent takes them for a new burst.

**What would mend it.** The fix for cuts lowers the share of all transfers between two machines, which would make the stopped rank's neighbours late. Its transfers need a queue of their own. That was not built.

**Test.** The case of this name, which is marked as open.
