# The doctor passed an agent of another version

**How it showed.** With `ORRERY_AGENT` naming the agent of d4fb889 or of 99c9612, `orrery doctor` said "ok" for it and exited with 0, and every job failed. It also passed a secret that was too short, and `ulimit -s` of 64 KB and of 200 GB, under which no job started.

**Found by.** A tester of the operator's tools.

**Cause.** The doctor only looked for the agent's file, and ran a trial job only near a limit on memory, files or processes.

**Fix.** Where it needs no trial of the job's shape, it runs a job of one rank.

**Cost.** The doctor takes as much longer as that job does.

**Test.** The case of this name.
