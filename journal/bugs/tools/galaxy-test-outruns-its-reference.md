# The galaxy's test of losses could outrun its reference

**How it showed.** `Galaxy.GivesTheSameAnswerAfterLosingAMachineAnAgentAndARank` once failed after 93 s under AddressSanitizer, on a crowded host. Its output was not kept.

**Found by.** That test.

**What was tried.** The guess was a hang in recovery. 100 runs passed, four at a time on one core. So did one at a low priority beside a busy loop. Beside four busy loops it failed.

**Cause.** In that run the job had recovered from all its faults, and had the right digest. The reference had not ended 60 s later. It is one process, which does the work of three ranks and has no fault.
That fits the 93 s of the first failure, but nothing proves that it was the same.

**Fix.** The job's 60 s now begin at once, and not after the wait for the reference. The reference has three ranks too, and its old limit. Giving it 60 s for each 50 steps was tried first, and a review by another model refused that as looser.

**Cost.** None.

**Test.** The same test, beside four busy loops on its core, at the lowest priority.
