# A watch ended when the machines that it knew were replaced

**How it showed.** Machine 1 rejoined at a new port, and then machine 0 was killed. A watch from another host said that the job had ended, while it ran on.

**Found by.** A tester of the fixes to the library and the launcher.

**Cause.** Each look started from the table of the first.

**Fix.** A watch keeps the latest start that it has heard of for each machine.

**Cost.** None.

**Test.** `tests/cases/watch-ends-when-the-machines-it-knew-are-replaced`.
