#!/bin/bash
# Expected: An MPI program behind `env -i` fails and says why, even if it is static and stripped, if its wrapper has changed the user, or if the
#   launcher is paused for all of its life. A program that doesn't call MPI_Init, or has an inner launcher, is left alone in each of those places.
# Happens: Each rank runs as a world of one, and the job ends with 0.
# Cause: The launcher itself searched for such a process, and needed its symbols and the right to read its memory.
. "$(dirname "$0")/../../lib.sh"
needs_another_user
mpi_program ../mpi-ranks-run-alone-behind-a-wrapper-that-clears-the-environment/work.c
. "$here/../mpi-ranks-run-alone-behind-a-wrapper-that-clears-the-environment/jobs.sh"
strip -o "$work/stripped" "$work/static"

refused -- $clear "$work/stripped"
accepted -- $clear "$work/stripped" without-init
accepted -- "$work/stripped" short
accepted -- $clear python3 -c "import time; data = open('$work/stripped', 'rb').read(); time.sleep(0.3)"

refused -- sh -c "kill -STOP \$PPID; $clear $work/mpich; kill -CONT \$PPID"
for signal in STOP KILL; do refused -- sh -c "kill -$signal \$(pgrep -P \$PPID -x singleton-watch); $clear $work/mpich"; done

without_the_right_to_trace
reason="has changed the user"
for program in work mpich stripped; do refused -- $other_user $clear "$work/$program"; done
refused -- sh -c "cd $work; sleep 1; $other_user $clear ./mpich; true"
refused -- $other_user $clear sh -c "sleep 1; exec $work/mpich"
refused -- $other_user $clear /usr/bin/python3 -c "import ctypes; ctypes.CDLL('$work/open-mpi-plugin.so', ctypes.RTLD_GLOBAL).work(1, None)"
for program in work mpich stripped; do accepted -- $other_user $clear "$work/$program" without-init; done
accepted -- $other_user $clear sh -c 'ompi_info --all > /dev/null'
accepted -- $other_user $clear /usr/bin/python3 -c "
import ctypes, time
hwloc, topology = ctypes.CDLL('libhwloc.so'), ctypes.c_void_p()
hwloc.hwloc_topology_init(ctypes.byref(topology)); hwloc.hwloc_topology_load(topology); time.sleep(0.3)"
accepted -- $other_user $clear env -C / mpiexec.mpich -n 2 "$work/mpich" short

other_group="setpriv --regid 65534 --clear-groups"
reason="has hidden the launcher"
job -- $other_group $clear "$work/mpich" short
((status == 1)) && grep -aq "$reason" "$work/said" || { cat "$work/said"; broken "a job of another group ended with $status"; }
accepted -- $other_group "$work/mpich" short
held "no rank ran alone, and no sound job was stopped"
