#!/bin/bash
# Expected: An MPI program whose wrapper has removed the launcher's variables fails and says why, whatever its library. Running as one job would be
#   right too. Nothing else fails for a cleared environment.
# Happens: Each rank runs as a world of one. The job ends with 0, and nothing is said.
# Cause: The library finds no trace of a launcher, and the launcher never hears from it.
. "$(dirname "$0")/../../lib.sh"
mpi_program work.c
. "$here/jobs.sh"

for program in work mpich static; do refused -- $clear "$work/$program"; done
refused --pmix off -- $clear "$work/mpich"
refused --on-failure continue -- sh -c "sleep 1; $clear $work/mpich; true"
refused -- bash -c "unset \${!PMI_*}; $work/mpich"
refused -- sh -c "[ \$ORRERY_RANK = 3 ] && exec $clear $work/mpich; exec $work/mpich"
refused -- python3 -c "import subprocess; subprocess.run(['$work/mpich'], env={})"
refused -- $clear python3 -c "import ctypes; ctypes.CDLL('$work/plugin.so', ctypes.RTLD_GLOBAL).work(1, None)"
for plugin in plugin open-mpi-plugin; do
  refused -- python3 -c "import ctypes, os; os.environ.clear(); os.environ['PATH'] = '$PATH'; ctypes.CDLL('$work/$plugin.so', ctypes.RTLD_GLOBAL).work(1, None)"
done

for program in work mpich static; do accepted -- $clear "$work/$program" without-init; done
accepted -- $clear sh -c 'ompi_info --all > /dev/null'
accepted -- sh -c "$work/mpich short && $clear $work/mpich short"
# Scripts remove these variables after MPI_Init, for the sake of the tools that they run.
accepted -- python3 -c "
import ctypes, os, time
mpi = ctypes.CDLL('libmpich.so', ctypes.RTLD_GLOBAL); mpi.MPI_Init(None, None); os.environ.clear(); time.sleep(0.5); mpi.MPI_Finalize()"
accepted -- $clear mpiexec.mpich -n 2 "$work/mpich" short
accepted -- $clear mpirun.openmpi --allow-run-as-root --oversubscribe --bind-to none -n 1 "$work/work" short
held "no rank ran alone, and no sound job was stopped"
