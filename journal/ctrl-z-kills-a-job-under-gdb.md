# Ctrl-Z kills a job whose ranks run under gdb

**How it showed.** Ranks ran under `gdb -batch -ex run`. After a Ctrl-Z of 5 s the job ended with 137.

**Found by.** A tester of the fixes to groups and addresses.

**Cause.** A traced program [is left running](ctrl-z-ends-a-wrapper-with-job-control.md), since gdb takes its stop for the end. Its keeper then kills the stopped agent.

**Fix.** None yet, and none has been tried. The keeper could spare an agent that its launcher has suspended.

**Cost.** None.

**Test.** `tests/cases/ctrl-z-kills-a-job-under-gdb`, which is expected to fail.
