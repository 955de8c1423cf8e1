# A quick successor broadcasts into a broken group

**How it showed.** Under `restart`, a root was killed. In 9 of 100 jobs its successor's broadcasts in the old group succeeded, up to 100 in a row, and the survivor got none of the values.

**Found by.** A tester of the fixes to groups and addresses.

**Cause.** Only the keeper tells the agent of broken groups, every 125 ms, and a successor starts after 100 ms.

**Fix.** None yet, and none has been tried. The agent knows of the loss first. It could hold back its answer to a successor's part until the library has looked at that report.

**Cost.** None.

**Test.** `tests/cases/quick-successor-broadcasts-into-a-broken-group`, which is expected to fail.
