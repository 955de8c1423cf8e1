# Reserve takes most of a limit on data

**How it showed.** Under `ulimit -d`, the reserve takes its whole size whenever that fits, and the program gets what is left. With a limit of 256 MB and a budget of 64 MB, a rank can't allocate 100 MB. With the default budget, it can't allocate 16 MB under a limit of 48 MB, though it can under 24 MB, and under 37 or 38 MB the join fails. 1eade504 holds.

**Found by.** The independent test of the fixes to matching, by a model.

**Likely cause.** src/rank/session/report_reader.cpp, `reserve_for` heeds only `address_space_limit`. Untouched private memory counts against RLIMIT_DATA too.

**Fix.** None has been tried. The finder's idea: Take a sixteenth of the lower of the two limits. Not tried.

**Test.** The case of this name, which is marked as open.
