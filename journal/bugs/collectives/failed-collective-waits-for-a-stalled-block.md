# A failed collective waits for a block that a second fault has stalled

**How it showed.** Amid an all-to-all of long blocks, machine 2 is cut off, and 2.6 s later the path between machines 0 and 1. Those two know after 3.5 s that the collective has failed, but say so only once they have given each other up. docs/limits.md admits that.

**Found by.** The independent test of suspected and documented bugs, by a model.

**Likely cause.** A failed collective withdraws its transfers, and a block that is being fetched ends only with its link's answer or loss.

**Fix.** None has been tried. The finder's idea: End such a transfer after a short wait, by closing its lane.

**Test.** The case of this name, which is marked as open.
