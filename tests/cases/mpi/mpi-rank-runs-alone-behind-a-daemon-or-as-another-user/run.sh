#!/bin/bash
# Expected: An MPI program fails and says why, even if a daemon starts it for the rank, or if an interpreter loads it as another user.
# Happens: Each rank runs as a world of one, and the job ends with 0.
# Cause: Nothing ties the first to the job. Of the second, the kernel shows neither the libraries nor the memory.
. "$(dirname "$0")/../../lib.sh"
. "$here/../mpi-ranks-run-alone-behind-a-wrapper-that-clears-the-environment/jobs.sh"
unseen=0
count() { job "$@"; ((status == 0)) && grep -aq 'in a world of 1$' "$work/said" && ((++unseen)); }

for rank in 0 1 2 3; do
  mkfifo "$work/output$rank"
  on 0 $clear "$work/mpich" short > "$work/output$rank" &
done
count -- sh -c "cat $work/output\$ORRERY_RANK"
without_the_right_to_trace
count -- $other_user $clear /usr/bin/python3 -c "
from ctypes import *
CDLL('$work/plugin.so', RTLD_GLOBAL).work(2, (c_char_p * 2)(b'', b'short'))"
((unseen == 0)) || broken "in $unseen of 2 jobs the ranks ran alone, and the status was 0"
held "no rank ran alone"
