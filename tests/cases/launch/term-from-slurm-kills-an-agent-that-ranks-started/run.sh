#!/usr/bin/env bash
# Bug: Native ranks under `srun --mpi=pmix` handle SIGTERM by agreeing on a last step and writing a checkpoint. Slurm sends that signal to every process
#   of the step, as at a time limit. The agents die of it, the ranks get `agent_lost`, and no checkpoint is written.
# Promise: docs/running.md: "one signal may go to every process of the job. Agents ignore these four." That is said of `orrery run`, where this works. (R3, R15)
# Cause: src/agent/main.cpp ignores INT, TERM, HUP and QUIT only if it has an owner. The test cluster tracks processes by their parents, so a rank that
#   adopts orphans keeps the agent in the step, as a control group does on a real cluster. With CONTROL=1 it adopts none, and Slurm misses the agent.
. "$(dirname "$0")/../../lib.sh"
command -v slurmd > /dev/null && [ "$EUID" = 0 ] || lacks "Slurm and root"
native ranks.cpp
cat > "$work/script" << END
srun --mpi=pmix -N 2 -n 2 $work/ranks ${CONTROL:+plain} > $work/job 2>&1 &
until [ "\$(grep -cs '^ready' $work/job)" = 2 ]; do sleep 0.1; done
scancel --signal=TERM \$(squeue -h -o %i)
wait \$!
END
HOME=$work timeout 60 "$checkout/tests/bootstrap/with_slurm.sh" bash "$work/script"
grep -q '^ready' "$work/job" || cannot "the job did not start"
grep -v '^ready' "$work/job"
written=$(grep -c '^checkpoint' "$work/job")
((written == 2)) || broken "$written of 2 ranks wrote their checkpoint"
held "both ranks wrote their checkpoint"
