# A throttled lane hung without a timer

**How it showed.** By reading, and then in the case: under a network profile, an agent accepted a lane with its last descriptor. The block never arrived.

**Found by.** The audit of 99c9612.

**Cause.** The lane's timer got no descriptor, which nobody checked, so the lane never woke from its first rest.

**Fix.** A lane without a timer stays ready through its rests. It keeps to the profile's rate all the same.

**Cost.** Such a lane keeps a thread busy while it has bytes to move.

**Test.** The case.
