# A leaver is reported lost behind an earlier cut

**How it showed.** A machine that had no link to a rank was cut off, and the rank left with success. That machine reported it lost. With more than 64 machines the cut may also come later, since
[the news](../leaving/leaver-reported-lost-when-its-machine-goes.md) then spreads only when the leaver's neighbours miss its machine.

**Found by.** The developer, while fixing a related bug.

**Cause.** Nothing reaches a machine that is cut off, so it can't tell a leaver from a rank that is still there, whose loss it must report.

**Fix.** None. No protocol can keep that machine from reporting the loss. All that could change is the leave's result: if it linked to every machine, it would fail for this one. That was
tried in the simulation, and undone. The machine reported the leaver lost as before, and a leave now failed behind a cut between just those two, where nobody had been misled. It costs a connection between every two machines at the end of a job, and makes a loss of each cut between two machines that have no business with each other.

**Cost.** The event is false, and fails wildcards there. No message is lost.

**Test.** `tests/cases/leaver-reported-lost-behind-an-earlier-cut`, which is marked as open.
