# A frozen agent hung a job whose ranks had left

**How it showed.** An agent was stopped after its ranks had left the job. All ranks ended with 0, and `orrery run` waited for ever in silence.

**Found by.** A tester of the operator's tools.

**Cause.** Only a rank's keeper ended a silent agent. A launcher whose ranks were over waited for its agent with no limit.

**Fix.** A finished agent sends its launcher a sign of life four times a second. The launcher kills one that has been silent for 10 s of its own running time, and says so. That is a death like any other, except that under `stop` it fails no job on which the hub has given its verdict.

**Cost.** Four small packets a second from each finished agent.

**Test.** `tests/cases/frozen-agent-hangs-a-job-whose-ranks-have-left`.
