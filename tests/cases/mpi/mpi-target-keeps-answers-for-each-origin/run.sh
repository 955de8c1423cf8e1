#!/bin/bash
# Bug: Ranks get from one rank with gaps, through a port of 500 Mbit/s, and send it long stores behind those gets. The target keeps answers for each origin
#   of each window, and no budget bounds their sum. With CONTROL=1 they only get.
# Found by: the work on mpi-puts-behind-gets-fill-their-target, by a model.
# Promise: docs/memory.md: memory is "bounded by settings, not by the size of the job".
# Cause: A target that has put off 32 MB of records carries them out. Only the origins hold back, each by its share of one window, which has a floor.
# Many windows stand in for many origins, as those would overload the host. ORIGINS=1000 WINDOWS=1 has the latter.
. "$(dirname "$0")/../../lib.sh"
mpi_program ranks.c
hosts 2
on 0 tc qdisc add dev eth0 root tbf rate 500mbit burst 256k latency 20ms || lacks "traffic control"
export OMPI_MCA_mpi_yield_when_idle=1
ranks=(1 "${ORIGINS:-3}")
for m in 0 1; do
  on $m timeout -k 5 80 "$orrery" run --machines 2 --ranks-per-machine "${ranks[m]}" --machine-index $m --meet "$(address 0):28000" -- \
    "$work/ranks" "${WINDOWS:-300}" > "$work/said$m" 2> "$work/errors$m" < /dev/null &
done
wait
read -r grew < "$work/said0" || cannot "the job did not finish: $(tail -n 1 "$work/errors0")"
# The budget for buffer-only sends and the send pool have 64 MB each.
((grew <= 160)) || broken "the target grew by $grew MB"
held "the target grew by $grew MB"
