# The doctor misses a limit that fails the PMIx server

**How it showed.** Of 20 values of `ulimit -v` from 20 to 90 MB, 64 and 76 MB ended a job with "cannot register the job", in every run. The doctor passed it, and it ran under 62 and 68 MB.

**Found by.** The developer, while fixing [the same in the agent](agents-threads-take-the-room-of-its-ranks.md).

**Cause.** Not traced. Something in the launcher takes room only if it fits, and then leaves none for PMIx's shared segment. The doctor's trial has 1 MB less, so it misses that.

**Still open.** Smaller stacks in the launcher were tried, and changed nothing.

**Test.** The case of this name, which is expected to fail on some hosts.
