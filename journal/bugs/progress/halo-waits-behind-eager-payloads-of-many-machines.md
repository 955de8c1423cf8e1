# A halo waited behind the eager payloads of many machines

**How it showed.** At 1 Gbit/s, 200 machines each sent one message of 64 KB to the same machine, or one sent such a message to each of 200. A halo then took 104 ms, with a bound of 51.

**Found by.** The audit of 99c9612.

**Cause.** Each control stream had a window of at least 80 KB, and nothing limited their sum. No sender can know what the others are about to send.

**Fix.** Each machine has a share of 2.5 MB divided by the job's size. A stream's window starts at half of that, if that is under 80 KB. A message, read, write or declined payload that is longer than the share, and than 8 KB,
takes the lanes, which both ports pace. Such a message of up to 64 KB is [collected](halo-waits-behind-small-messages.md) if it has no receive, within a window at each port. Beyond 160 machines a small payload may overfill the first window by itself, and then a second one goes the same way. The halo takes half of its bound.

**Cost.** In a job of 41 machines or more, some messages under 64 KB pay for a round trip, however fast the link is, and from 320 machines on all over 8 KB do. The limit for an idle stream falls from 11 machines on.
From 17 machines on, a burst needs up to five more round trips to open its window. None of that was timed.

**Test.** `tests/cases/halo-waits-behind-eager-payloads-of-many-machines`, and the three tests `Fairness.HalosPass*ManyMachines`.
