# A collective blames a leaver whose farewell is slow

**How it shows.** A rank is gone before the job's first collective, and another's agent is paused for 1 s. Errors name a survivor that has left meanwhile, in three runs of three.

**Found by.** A tester, as what remains of [a commoner bug](first-collective-blames-a-survivor-that-has-left.md).

**Cause.** A leave waits only 250 ms for the farewells that name the culprit. One that still has no link by then is cancelled.

**Why it is open.** A leave may take 4.5 s to give up a silent machine, so no longer wait fits before it within the 5 s. The news of the leave would have to carry the blame, which was not tried.

**Test.** `tests/cases/collective-blames-a-leaver-whose-farewell-is-slow`, which is marked as open.
