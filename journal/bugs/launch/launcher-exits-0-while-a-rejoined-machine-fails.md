# A launcher exited with 0 while a machine that had rejoined went on to fail

**How it showed.** Two machines had finished, and one of them was cut off for 5 s. The other crashed later, and rejoined. While its rank still ran, the first one's launcher exited with 0. That rank then failed.

**Found by.** A tester of the operator's tools.

**Cause.** The first machine's agent had [exited for the cut](early-cut-of-a-finished-machine-fails-a-later-rejoin.md), so it knew of no rejoin. The hub did, but still declared success, because the replaced start had finished.

**Fix.** The agent now outlasts such a cut. For any other way in which it may miss a rejoin, the hub declares no success on the word of a start that has been replaced.

**Cost.** After a rejoin, a machine that finishes and then dies may be reported as gone, as it may in a job without a hub.

**Test.** `tests/cases/launcher-exits-0-while-a-rejoined-machine-fails`.
