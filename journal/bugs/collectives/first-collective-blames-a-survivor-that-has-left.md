# A job's first collective blamed a survivor that had left

**How it showed.** A rank was killed, or left, before the job's first collective. Each survivor left when that failed. In 53 of 240 jobs of 4 to 12 ranks, errors named such a survivor, with "the peer left".

**Found by.** A tester of [the fix before](collective-blames-a-survivor-that-has-left.md).

**Cause.** The farewell that names the culprit is an operation like any other. At first contact it waits for its link, and the leave cancelled it.

**Fix.** A leave first waits for the farewells that are unfinished, for up to 250 ms. None of 240 jobs then named a survivor. [A slower farewell took another fix](collective-blames-a-leaver-whose-farewell-is-slow.md).

**Cost.** A leave just after a failed collective takes up to 250 ms longer, the whole of that if a partner is silent. The time counts like that of its flush.

**Test.** The case.
