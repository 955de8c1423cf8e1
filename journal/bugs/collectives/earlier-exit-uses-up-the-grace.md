# Soon after another rank's death, an exit after a barrier could fail it at the others

**How it showed.** What is left of exit-after-a-barrier-fails-it-at-the-others. If any rank has died 400 to 800 ms before, even one outside the group, a member that exits after a successful barrier fails that at the others.

**Found by.** The independent test of the fixes to collectives and atomics, by a model.

**Cause.** Session::take_peer_report (src/rank/session/session_reports.cpp) keeps one grace for the whole endpoint. Any peer's death begins it, and no other can begin until 400 ms after its end.

**Fix.** Every death begins a grace, and a group counts its own from the death that has broken it. So a run of deaths delays no error of a running collective.
The agent must still hear of broken groups in bounded time. They age in two batches, and each is told within 800 ms and a tick.

**Cost.** In a run of deaths, the agent hears of a broken group up to 400 ms later than it did.

**Test.** The case of this name. It has failed once since, in a run in which several cases beside it took 1.5 to 2.3 times as long as before. A stall is the likely cause, but that is inferred.

| Jobs on a host with a load of about 60 | Failed |
|---|---|
| 104 undisturbed, on four cores or one | 0 |
| 332 with ranks and agents stopped at random for up to 10 or 60 ms | 0 |
| 153 with such stops of up to 120 or 500 ms | 19 |

Twelve of those 19 were looked at. Each had the same message, and in each the members' ends were over 600 ms apart, which is more than the promised 400 ms. So no race was found, and the case's verdict is unchanged. It now prints when a rank has failed, and what the launcher said. Running it alone on all cores was tried, and a review by a model refused that as a lighter workload.

