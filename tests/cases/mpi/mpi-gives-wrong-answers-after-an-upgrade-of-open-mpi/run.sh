#!/bin/bash
# Bug: After an upgrade or a rebuild of Open MPI, the same command ran without Orrery's components. It had Open MPI's own windows, which give wrong
#   answers, and only a notice said so. So had any other build of Open MPI.
# Found by: the review of known issues, by a model.
# Kind: wrong answer
# Takes: plain use
# Promise: A correct MPI program gets right answers under `orrery run`. (P1)
# Cause: The launcher left out Open MPI's windows only where it had its own, and took an upgrade for the user's choice of another library.
. "$(dirname "$0")/../../lib.sh"
mpi_program window.c
hosts 1
unset ORRERY_SECRET

# A rebuild has another build id. Only this job's namespace of mounts sees it.
library=$(realpath "$(ldd "$work/window" | awk '/libmpi\.so/ { print $3 }')")
cp "$library" "$work/rebuilt"
note=$(objdump -h "$library" | awk '/build-id/ { print $6 }')
printf rebuilt | dd of="$work/rebuilt" bs=1 seek=$((0x$note + 16)) conv=notrunc status=none
job() {
  on 0 unshare --mount sh -c "mount --bind $work/rebuilt $library && exec \"\$@\"" - \
    timeout -k 5 60 "$orrery" run --ranks-per-machine 2 "$@" > "$work/said" 2>&1 < /dev/null
  status=$?
}
said() { grep -aq "$1" "$work/said"; }
fail() { cat "$work/said"; broken "$1, with the status $status"; }

for start in "" "sh -c"; do
  job -- $start "$work/window"
  ((status == 1)) && said "Build Orrery again" && ! said "has run" || fail "the job was not refused"
done
job -- sh -c true
((status == 0)) || fail "a script without MPI failed"
job --mpi-transport open-mpi -- "$work/window"
((status == 0)) && said "has run" || fail "a job that asks for Open MPI's transports failed"
job --mpi-transport open-mpi -- "$work/window" window
((status != 0 && status != 124)) && said "Making a window will fail" && ! said "has a window" || fail "the window was not refused"
OMPI_MCA_osc=sm job --mpi-transport open-mpi -- "$work/window" window
((status == 0)) && said "has a window" || fail "a job that asks for Open MPI's windows failed"
held "only a job that asks for it does without the components"
