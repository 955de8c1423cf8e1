# The doctor passed a limit because a lower one fitted

**How it showed.** Under `ulimit -v` of 19,000 to 20,000 KB, `orrery doctor` exited with 0, and a job of one rank failed with "cannot map shared memory".
The range moves with the size of the program, and had just reached the limit of `Doctor.NoticesRealRestrictions`, which then failed in every run.

**Found by.** A tester of the operator's tools.

**Cause.** The trial job got 1 MB less than the limit. A rank's arena takes half of the limit if that fits, and else a quarter. Under the lower limit it got the quarter, which left room for the channel.

**Fix.** Under a limit on address space, the trial runs under that limit first, and then under the lower one. A rank still fails to join under some limits of about 20 MB, though a lower one would do.

**Cost.** Under such a limit, the doctor runs two jobs instead of one.

**Test.** `Doctor.NoticesRealRestrictions`, unchanged.
