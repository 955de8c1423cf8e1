#!/bin/bash
# Bug: Amid a long put over a slow link, the agent loses its origin's messages but not its windows, as a stop of about 3.5 s can bring about. The origin
#   gives its target up, and says so. The target then reports the loss, and more of the put lands after that. With CONTROL=1 the origin says nothing.
# Found by: a review of the suspected losses, by a model.
# Promise: docs/mpi.md: "A lost rank never returns, even if its cut heals, and it is lost to messages and windows alike."
# Cause: A farewell is no verdict of the agent's, so nothing ended that origin's writes, and src/mpi/osc/service.cpp kept the window's key.
. "$(dirname "$0")/../../lib.sh"
mpi_program ranks.c
hosts 2
on 1 tc qdisc add dev eth0 root tbf rate 8mbit burst 16k latency 20ms || lacks "traffic control"
for round in 1 2 3; do
  mkdir "$work/$round"
  for m in 0 1; do
    OMPI_MCA_mpi_yield_when_idle=1 on $m timeout -k 3 30 "$orrery" run --mpi-transport orrery --on-failure continue --machines 2 --machine-index $m \
      --meet "$(address 0):700$round" -- "$work/ranks" "$work/$round" > "$work/said$m" 2>&1 < /dev/null &
  done
  wait
  read -r _ changes < <(grep ^result "$work/said0") || cannot "the job gave no result: $(tail -n 1 "$work/said0")"
  ((changes == 0)) || broken "the lost rank stored $changes B after the error"
done
held "no store came after the error in 3 jobs"
