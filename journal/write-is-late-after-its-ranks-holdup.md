# A write is late after its rank's holdup

**How it shows.** In the seed 41580653 of `--holdups`, a rank's write to itself ends 0.19 s after its holdup.

**Found by.** The simulation, in a review of its checks.

**Cause.** Not traced. [The fix for a like seed](a-near-party-was-awaited-as-long-as-a-far-one.md) does not change it.

**Test.** `tests/cases/write-is-late-after-its-ranks-holdup`, which is marked as open.
