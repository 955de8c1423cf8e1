# Bystanders' blocks wait behind another rank's slow page

**How it showed.** Beside a block whose page took 3 s to come in, 4 MB between two other ranks took 999 ms between two machines, and 3,007 ms within one.

**Cause.** Ranks share the lanes and their windows, and a slice waits for those in front of it.

**Fix.** Only in part. Between machines, a second without progress replaces the lanes, after which [the slow rank's transfers rest](stuck-courier-hangs-every-rank-of-its-machine.md) and the others go on.
The lanes within a machine are never replaced. That would need them to count the bytes that they have stored of a write, and was not tried.

**Cost.** None.

**Test.** `tests/cases/blocks-wait-behind-a-slow-page`, which is expected to fail.
