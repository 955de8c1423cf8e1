# Under `stop`, a cut hides the status of a failure

**How it showed.** Machine 0 was cut off for 8.5 s, and meanwhile a rank of machine 1 failed with 3. That launcher exited with 3. The other two exited with 1, and said that machine 1 was gone.

**Found by.** A tester of the operator's tools.

**Cause.** Two promises conflict. Under `stop` a launcher ends at once after a failure, also if another machine has fallen silent, and it leaves no process behind. And all launchers give the same status. When the cut heals, nobody who knows of the failure is left. The kernel may still deliver the last words of a launcher that has exited, unless machine 0 speaks first and gets a reset.

**Fix.** None keeps both. Until a cut heals, a launcher can't tell it from a dead machine 0. It could wait 15 s to be heard, [as under the other policies](short-cut-at-the-end-fails-a-finished-machine.md), but then every job whose machine 0 dies would end that late. The agents could tell the machines on the failure's side of the cut, but not those beyond it.

**Cost.** Every launcher still ends, with a status other than 0, and the one whose rank has failed names it.

**Test.** `tests/cases/cut-hides-a-failures-status-under-stop`.
