# For the cases about singletons: work.c in each form, and jobs that must be refused or accepted.
source=$(dirname "${BASH_SOURCE[0]}")/work.c
mpicc.mpich -O1 "$source" -o "$work/mpich" || lacks "MPICH"
gcc -O1 $(pkg-config --cflags-only-I mpich) "$source" -l:libmpich.a -lhwloc -lucp -lucs -lm -o "$work/static" || lacks "a static MPICH"
gcc -O1 -shared -fPIC -Dmain=work $(pkg-config --cflags-only-I mpich) "$source" -lmpich -o "$work/plugin.so" || cannot "the plugin does not compile"
mpicc.openmpi -O1 -shared -fPIC -Dmain=work "$source" -o "$work/open-mpi-plugin.so" || cannot "the plugin does not compile"
hosts 1
unset ORRERY_SECRET
# shellcheck disable=SC2034 # The cases that source this file use it.
clear="env -i PATH=$PATH"
reason="has removed"
job() {
  on 0 $restrict timeout -k 5 90 "$orrery" run --machines 2 --ranks-per-machine 2 "$@" > "$work/said" 2>&1 < /dev/null
  status=$?
  ((status == 124)) && broken "the job did not end in 90 s: $*"
}
refused() {
  job "$@"
  ((status == 1)) && grep -aq "as a job of one rank, because its wrapper $reason" "$work/said" && ! grep -aq 'world of 1$' "$work/said" ||
    { cat "$work/said"; broken "the job ended with $status: $*"; }
}
accepted() {
  job "$@"
  ((status == 0)) || { cat "$work/said"; broken "a sound job ended with $status: $*"; }
}

# Like an ordinary user's launcher whose wrapper is sudo, it then can't read the memory of a process behind $other_user.
restrict=
# shellcheck disable=SC2034 # The cases that source this file use it.
other_user="setpriv --reuid 65534 --regid 65534 --clear-groups"
without_the_right_to_trace() {
  restrict="setpriv --bounding-set -sys_ptrace"
  chmod -R a+rX "$work"
}
