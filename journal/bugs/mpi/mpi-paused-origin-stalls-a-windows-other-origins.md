# A paused origin stalls a window's other origins

**How it shows.** A rank accumulates 4 MB at a time into a window, and its machine is paused for 1.2 s. In about half of such pauses or more, the target answers no other origin until the pause is over.

**Found by.** The independent test of MPI, by a model.

**Cause.** By the code, all of a rank's windows share eight receives from any source. Parcels whose bytes have stayed with their sender can match all eight, and those can't finish while it is silent.

**Why it is open.** No fix was built. A few more receives would not do, as one origin can have over thirty parcels under way. The exchange would have to claim each message first, and limit the receives of each sender, which changes the path of every access.

**Test.** The case of this name, which is expected to fail.
