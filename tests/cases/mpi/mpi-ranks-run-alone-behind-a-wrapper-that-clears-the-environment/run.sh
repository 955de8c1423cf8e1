#!/bin/bash
# Expected: An MPI program whose wrapper has removed the launcher's variables fails and says why, whatever its library. Running as one job would be
#   right too. Nothing else fails for a cleared environment.
# Happens: Each rank runs as a world of one. The job ends with 0, and nothing is said.
# Cause: The library finds no trace of a launcher, and the launcher never hears from it.
. "$(dirname "$0")/../../lib.sh"
mpi_program work.c
mpicc.mpich -O1 "$here/work.c" -o "$work/mpich" || cannot "MPICH is not installed"
gcc -O1 $(pkg-config --cflags-only-I mpich) "$here/work.c" -l:libmpich.a -lhwloc -lucp -lucs -lm -o "$work/static" || cannot "MPICH has no static library"
gcc -O1 -shared -fPIC -Dmain=work $(pkg-config --cflags-only-I mpich) "$here/work.c" -lmpich -o "$work/plugin.so" || cannot "the plugin does not compile"
mpicc.openmpi -O1 -shared -fPIC -Dmain=work "$here/work.c" -o "$work/open-mpi-plugin.so" || cannot "the plugin does not compile"
hosts 1
unset ORRERY_SECRET
clear="env -i PATH=$PATH"
job() {
  on 0 timeout -k 5 90 "$orrery" run --machines 2 --ranks-per-machine 2 "$@" > "$work/said" 2>&1 < /dev/null
  status=$?
  ((status == 124)) && broken "the job did not end in 90 s: $*"
}
refused() {
  job "$@"
  ((status == 1)) && grep -aq 'as a job of one rank, because its wrapper has removed' "$work/said" && ! grep -aq 'world of 1$' "$work/said" ||
    { cat "$work/said"; broken "the job ended with $status: $*"; }
}
accepted() {
  job "$@"
  ((status == 0)) || { cat "$work/said"; broken "a sound job ended with $status: $*"; }
}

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
