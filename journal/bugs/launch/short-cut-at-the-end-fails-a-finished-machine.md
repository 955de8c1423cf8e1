# A short cut at the end failed a machine that had finished

**How it showed.** One of two machines had finished. The other finished during a cut of 6 s, and exited with 0. In 9 of 12 jobs the first then exited with 1, and called it gone.

**Found by.** A tester of the operator's tools.

**Cause.** A launcher that knew the outcome waited only 3.5 s for its last words to arrive, though a link may be silent for 15 s.

**Fix.** Both ends of a link wait until their last words are acknowledged, or the link has ended. The short wait remains after a signal. It did after a failure under `stop` too, which was [another bug](cut-hides-a-failures-status-under-stop.md).

**Cost.** A launcher exits up to 11.5 s later if a machine is silent at the job's end.

**Test.** `tests/cases/short-cut-at-the-end-fails-a-finished-machine`.
