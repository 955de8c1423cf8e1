# Finished team exits 1 behind a pid namespace

**How it showed.** The ranks run behind a wrapper that gives each a PID namespace and its own /proc, as sandboxes and containers do. The team works and finishes, and every rank exits with 0. Under `recover` the launcher says "the job has ended before any team has finished" and exits with 1. Nothing says why.

**Found by.** The independent test of teams, by a model.

**Likely cause.** src/launch/machine_team.cpp, introduce_team, names the pipe for notes as /proc/PID/fd/N. Reporter::Reporter in src/team/reports.cpp says nothing if it can't open that, and drops all notes.

**Fix.** None has been tried. The finder's idea: Send the notes through the agent, which the rank can reach. At the least, let Team::join fail with the reason.

**Test.** The case of this name, which is marked as open.
