# Stale floating point flag crashes a barrier

**How it showed.** A program has made a NaN of `long double`, before its join or in a reduction. Later it clears its flags and enables the trap. A plain barrier, which has no arithmetic, then kills the rank with SIGFPE if its steps run on the progress thread. No handler sees the signal.

**Found by.** The independent test of assumptions about the host, by a model.

**Likely cause.** Collective::take_steps (src/rank/collective/collective.cpp) calls fesetmode, which takes over the starter's masks and leaves the thread's own flags. The progress thread has inherited those at the join, or raised them in an earlier reduction, and the program can't clear them. The x87 unit traps at its next instruction once a raised flag is unmasked, which here is in the second fesetmode. Any other thread of the program that takes the steps runs the same code.

**Fix.** None has been tried. The finder's idea: Save the whole environment and clear the flags before the switch (feholdexcept), and put it back with fesetenv.

**Test.** The case of this name, which is marked as open.
