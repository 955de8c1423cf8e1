#!/usr/bin/env bash
# Bug: A job on real machines that was suspended as a whole for 4 s, as by a batch system, ended when it woke. Only Ctrl-Z on one host was spared.
# Promise: docs/contract.md, on a suspension. Here the machines stop 0.3 s apart, and wake 0.6 s apart. Then Slurm suspends a job in its own way.
# Cause: Leases ran on, so each agent gave up machines that had been paused with it.
. "$(dirname "$0")/../../lib.sh"
command -v slurmd > /dev/null || lacks "Slurm"
native ../../ring.cpp
native adopter.c
hosts 3
cat > "$work/script" << END
srun --mpi=pmix -N 2 -n 4 $work/adopter $work/ring 300 100000 > $work/slurm 2>&1 &
until grep -qs '^started' $work/slurm; do sleep 0.1; done
job=\$(squeue -h -o %i)
scontrol suspend \$job && sleep 8 && scontrol resume \$job
wait
END
HOME=$work timeout -k 2 80 "$checkout/tests/bootstrap/with_slurm.sh" bash "$work/script" < /dev/null &

for m in 0 1 2; do
  on $m timeout -k 2 60 "$orrery" run --machines 3 --ranks-per-machine 2 --machine-index $m --meet "$(address 0):7000" -- \
    "$work/ring" 200 100000 >> "$work/real" 2>&1 < /dev/null &
done
for _ in {1..400}; do grep -qs '^started' "$work/real" && break; sleep 0.05; done
grep -q '^started' "$work/real" || cannot "the job did not start"
for m in 0 1 2; do pids[m]=$(processes_on $m); done
for m in 0 1 2; do kill -STOP ${pids[m]}; sleep 0.15; done
sleep 6
for m in 2 1 0; do kill -CONT ${pids[m]}; sleep 0.3; done
wait
for way in real slurm; do
  grep -q '^done' "$work/$way" || broken "on $way machines: $(grep -v '^started' "$work/$way" | head -n 1)"
done
held "both jobs went on"
