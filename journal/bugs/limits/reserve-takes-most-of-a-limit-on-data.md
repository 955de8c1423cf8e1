# The reserve took most of a limit on data

**How it showed.** Under `ulimit -d`, the reserve takes its whole size whenever that fits, and the program gets what is left. With a limit of 256 MB and a budget of 64 MB, a rank can't allocate 100 MB. With the default budget, it can't allocate 16 MB under a limit of 48 MB, though it can under 24 MB, and under 37 or 38 MB the join fails. 1eade504 holds.

**Found by.** The independent test of the fixes to matching, by a model.

**Cause.** Its size heeded only `ulimit -v`, but untouched private memory counts against `ulimit -d` too. No release had this.

**Why the checks missed it.** The fix's tests set no limit on data.

**Fix.** It takes at most a sixteenth of the lower of the two.

**Cost.** Under such a limit, a rank whose heap is empty starves sooner.

**Test.** The case of this name.
