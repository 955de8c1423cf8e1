#!/bin/bash
# Bug: Many ranks each get a few MB with gaps from one rank, through a port of 1 Gbit/s, and send it long stores behind those gets. The target keeps up to
#   4 MB of answers for each origin. With CONTROL=1 they only get.
# Found by: the work on mpi-gets-of-many-origins-fill-their-target, by a model.
# Promise: docs/memory.md: memory is "bounded by settings, not by the size of the job".
# Cause: A target that has put off 32 MB of records carries them out, and each origin's budget was the same however many there were.
. "$(dirname "$0")/../../lib.sh"
mpi_program ranks.c
hosts 2
on 0 tc qdisc add dev eth0 root tbf rate 1gbit burst 256k latency 20ms || lacks "traffic control"
export OMPI_MCA_mpi_yield_when_idle=1
ranks=(1 100)
for m in 0 1; do
  on $m timeout -k 5 80 "$orrery" run --machines 2 --ranks-per-machine "${ranks[m]}" --machine-index $m --meet "$(address 0):28000" -- "$work/ranks" \
    > "$work/said$m" 2> "$work/errors$m" < /dev/null &
done
wait
read -r grew < "$work/said0" || cannot "the job did not finish: $(tail -n 1 "$work/errors0")"
# The budget for buffer-only sends and the send pool have 64 MB each.
((grew <= 160)) || broken "the target of 100 origins grew by $grew MB"
held "the target of 100 origins grew by $grew MB"
