# `setenv` after the join crashed the team's thread

**How it showed.** A program with a single thread set 300 variables right after `Team::join`. Now and then a rank died of SIGSEGV in `getenv`, on the team's thread.

**Found by.** The independent test of the operator's tools, by a model.

**Cause.** That thread read the environment for each generation's endpoint, while `setenv` freed the array.

**Fix.** That of [the dropped secret](program-that-drops-the-secret-loses-its-checkpoint.md).

**Cost.** The same.

**Test.** The case of this name. It is a race, so it runs up to 300 jobs.
