# The thread sanitizer mapped memory into a test's hole

`conformance.profile` failed once in CI, under the thread sanitizer, and in none of 33 reruns. The log that was kept ends before the failure, and shows only
that it came in one of the last 19 tests of that program, or after them.

**The likely cause.** `ChangingRegion.WithNoPagesGivesErrors` unmaps a region, lets its peer access it, and maps inaccessible pages over the hole. The sanitizer maps 168 KB
for every 1,024 new synchronization objects, at any moment. The kernel hands out the highest gap that fits, and `strace` shows that so late in the program the hole is that gap.
The test then maps over the sanitizer's memory, and the rank dies with the status 66. With the higher gaps filled beforehand and the test repeated 55 times, 8 jobs of 8 died so.
The test was wrong, and Orrery has no part in it. That it was this failure which CI met is not proven.

**The mend.** The tests' reserve of pages lies at 1 GB, far below all that the kernel hands out. The test's checks are as they were. The same 8 jobs then passed.

**For the next time,** `make test` ends with the last lines of each test that failed.
