#!/usr/bin/env bash
# Bug: `orrery run` is started on two nodes by srun. `scancel --signal=USR1`, like sbatch's usual `--signal=USR1@60` before a time limit, goes to every
#   process of the step. The ranks handle it, but the agents die of it, and the job is stopped with 138.
# Promise: docs/running.md: "one signal may go to every process of the job", and "USR1 and USR2 are just passed on". (R3)
# Cause: src/agent/main.cpp ignores INT, TERM, HUP and QUIT, but not USR1 and USR2. With CONTROL=1 the signal goes to `orrery` alone.
. "$(dirname "$0")/../../lib.sh"
command -v slurmd > /dev/null && [ "$EUID" = 0 ] || lacks "Slurm and root"
native ranks.cpp
export ORRERY_SECRET=$(head -c 16 /dev/urandom | base64)
cat > "$work/script" << END
srun -N 2 -n 2 sh -c 'echo \$\$ >> $work/launchers; exec $orrery run --machines 2 --machine-index \$SLURM_PROCID --meet 127.0.0.1:7100 -- $work/ranks $work/enough' > $work/job 2>&1 &
until [ "\$(grep -cs '^ready' $work/job)" = 2 ]; do sleep 0.1; done
if [ -n "${CONTROL:-}" ]; then kill -USR1 \$(cat $work/launchers); else scancel --signal=USR1 \$(squeue -h -o %i); fi
sleep 2
touch $work/enough
wait \$!
END
timeout 60 "$checkout/tests/bootstrap/with_slurm.sh" bash "$work/script"; status=$?
grep -q '^ready' "$work/job" || cannot "the job did not start"
grep -v '^ready' "$work/job"
((status == 0)) || broken "the job ended with $status"
held "the ranks got the signal, and the job ended with 0"
