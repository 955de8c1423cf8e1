# Soon after another rank's death, an exit after a barrier can fail it at the others

**How it showed.** What is left of exit-after-a-barrier-fails-it-at-the-others. If any rank has died 400 to 800 ms before, even one outside the group, a member that exits after a successful barrier fails that at the others.

**Found by.** The independent test of the fixes to collectives and atomics, by a model.

**Likely cause.** Session::take_peer_report (src/rank/session/session_reports.cpp) keeps one grace for the whole endpoint. Any peer's death begins it, and no other can begin until 400 ms after its end.

**Fix.** None has been tried. The finder's idea: Give each collective its own grace, from the first death among its members. That bounds the delay of its error as well.

**Test.** The case of this name, which is marked as open.
