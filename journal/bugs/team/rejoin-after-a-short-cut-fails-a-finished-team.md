# A rejoin after a short cut fails a finished team

**How it showed.** A team has finished. Rank 1 ends its last work with 0, during a cut of under 2 s between machines 1 and 2 alone, and machine 0 hears of that. Machine 1 then dies and rejoins while rank 2 still works. No rank fails, but all launchers exit with 1: "a rank failed with status 1". Without the rejoin the status is 0.

**Found by.** The independent test of the operator's side, by a model.

**Cause.** Termination::hear in src/core/membership/termination.cpp takes a later start for proof that the last work is lost, and notes a status that nothing takes back. 79451d34 lets another machine's word overrule that doubt only in misses_last_work.

**Fix.** None yet. The machine that heard the work end would have to tell the later start, and that start the doubter, before the doubter's own count passes on. Trusting the later start instead would turn work that was really lost into the status 0.

**Cost.** None.

**Test.** The case of this name, which is expected to fail.
