# A program that outlives its killed wrapper fails a finished job

**How it showed.** Each rank is a script that runs its program behind `timeout`, which makes a process group of its own. One rank is killed, by the id that the launcher has printed. Its program lives on as that rank, and the successors fail with "another process has joined as this rank". The team finishes, and every process that has heard so exits with 0. The last successor then gets in, is not ended as a straggler, waits out its patience, and fails the job.

**Found by.** The independent test of the operator's tools, by a model.

**Cause.** src/launch/machine.cpp: a restart ends only the failed rank's process group. src/launch/machine_team.cpp: `on_team_note` books the old program's `finished` to the rank, and so to a successor that has heard nothing.

**Fix.** Each run of a rank has a number, which its notes carry, and each process sends a note as it makes its team. The launcher kills one whose run has failed. Only booking the notes to their run was rejected: the old program would then do the rank's last work with nobody waiting for it.

**Cost.** One more note from each process, and the variable `ORRERY_TEAM_RUN`. A program that outlives its wrapper loses its work.

**Test.** The case of this name, which fails without the fix.
