#!/bin/bash
# Bug: None was found. Machine 2 is cut off for good, and machine 1 is paused for 1 s around the moment at which that is noticed. The error of rank
#   0's fence was suspected of naming rank 1.
# Promise: Contract 4: a pause of up to 2 s causes no error, and peers that were not involved carry on.
. "$(dirname "$0")/../../lib.sh"
mpi_program beside.c
hosts 3
: > "$work/job"
for m in 0 1 2; do
  OMPI_MCA_mpi_yield_when_idle=1 on $m "$orrery" run --mpi-transport orrery --on-failure continue --machines 3 --machine-index $m \
    --meet "$(address 0):7000" -- "$work/beside" "$work/cut" >> "$work/job" 2>&1 < /dev/null &
done
await() { for _ in {1..600}; do [ "$(grep -c "^$1" "$work/job")" = "$2" ] && return; sleep 0.05; done; cannot "not all ranks said '$1'"; }
await ready 3
paused=$(processes_on 1)
ip -n "$net-hub" link set port2 nomaster
touch "$work/cut"
sleep 2.7
began=${EPOCHREALTIME/./}
kill -STOP $paused; sleep 1; kill -CONT $paused
((${EPOCHREALTIME/./} - began < 1800000)) || cannot "the pause took too long"
await fence 2
cat "$work/job"
! grep -q 'lost its rank [01]' "$work/job" || broken "a survivor was named"
(($(grep -c '^fence 16, survivors 0' "$work/job") == 2)) || broken "a fence succeeded, or a call between the survivors failed"
held "both fences failed, no survivor was named, and the two went on"
