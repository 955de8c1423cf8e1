#!/usr/bin/env bash
# Bug: If one machine took 5 s to load orrery-agent, as from a busy shared file system, the others lost it, and the job ended.
# Cause: Leases ran from the moment of the table. On one host they ran from when the last agent had been spawned, which is before it is loaded.
. "$(dirname "$0")/../../lib.sh"
command -v slurmd > /dev/null || lacks "Slurm"
native ../../ring.cpp
hosts 2
printf '#!/bin/sh\n[ "$ORRERY_MACHINE" != 1 ] || sleep 5\nexec %s\n' "$build/bin/orrery-agent" > "$work/agent"
chmod +x "$work/agent"
export ORRERY_AGENT=$work/agent
ring=("$work/ring" 5 100)

for m in 0 1; do
  on $m timeout -k 2 40 "$orrery" run --machines 2 --machine-index $m --meet "$(address 0):7000" -- "${ring[@]}" >> "$work/real" 2>&1 < /dev/null &
done
timeout -k 2 40 "$orrery" run --machines 2 -- "${ring[@]}" > "$work/simulated" 2>&1 < /dev/null &
HOME=$work timeout -k 2 80 "$checkout/tests/bootstrap/with_slurm.sh" srun --mpi=pmix -N 2 -n 2 "${ring[@]}" > "$work/slurm" 2>&1 < /dev/null &
wait
for way in real simulated slurm; do
  grep -q '^done' "$work/$way" || broken "on $way machines: $(head -n 1 "$work/$way")"
done
held "the job waited for its last agent, on real and simulated machines and under Slurm"
