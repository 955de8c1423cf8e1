#!/bin/bash
# Bug: The agent that would be started is of another version, so every job fails. `orrery doctor` says "ok" for it, and exits with 0.
# Promise: tests/promises/promises.md, I5: "`orrery doctor` exits with 1 if a job would fail, and with 0 if there are only warnings."
# Cause: The doctor only looked for the file. An agent that is given a plan of zeroes stands for the other version here.
. "$(dirname "$0")/../../lib.sh"
cat > "$work/agent" << END
#!/usr/bin/python3
import os
os.dup2(os.memfd_create("orrery-plan", 0), 3)
os.write(3, bytes(256))
os.execl("$build/bin/orrery-agent", "orrery-agent")
END
chmod +x "$work/agent"
[ -n "${CONTROL:-}" ] || export ORRERY_AGENT=$work/agent
"$orrery" doctor > "$work/doctor"; doctor=$?
grep BROKEN "$work/doctor"
"$orrery" run -- "$build/examples/hello"; job=$?
ended_by_itself $doctor $job
(((doctor == 0) == (job == 0))) || broken "the doctor exited with $doctor, and the job with $job"
held "the doctor exited with $doctor, and the job with $job"
