#!/bin/bash
# Bug: The system's Open MPI is upgraded. A program that uses an Open MPI 5 in another folder, and is started by a script, is now stopped in MPI_Init with
#   "this program uses another build of it. Build Orrery again". It never loads the library that has changed. The same command runs before the upgrade,
#   and ran after it at 1eade504.
# Found by: the independent test of the fixes to the launcher, by a model.
# Kind: false error
# Takes: an unusual setting (an upgrade of the system's Open MPI, and a second Open MPI behind a script)
# Promise: docs/mpi.md: "A program built with another library runs as one job", and "A build in another folder counts as another library".
# Cause: For a script, find_components_for in src/launch/mpi/components.cpp guesses that it gets the components' own library, and sets `are_outdated` from
#   that guess. refuse_outdated_components in servers.cpp then stops the job for any client of PMIx.
# Fix: Refuse only once the process that has connected is seen to map the changed library.
# Seen: 7 of 7 runs. The control, without the upgrade: 0 of 2. At 1eade504: 0 of 4.
. "$(dirname "$0")/../../lib.sh"
mpi_program ../../common/sum/sum.c
other_mpi openmpi-5 "$cases/common/sum/sum.c"
hosts 1
unset ORRERY_SECRET

# A rebuild has another build id. Only this job's namespace of mounts sees it.
library=$(realpath "$(ldd "$work/sum" | awk '/libmpi\.so/ { print $3 }')")
cp "$library" "$work/rebuilt"
note=$(objdump -h "$library" | awk '/build-id/ { print $6 }')
[ -n "${CONTROL:-}" ] || printf rebuilt | dd of="$work/rebuilt" bs=1 seek=$((0x$note + 16)) conv=notrunc status=none
said=$(on 0 unshare --mount sh -c "mount --bind $work/rebuilt $library && exec \"\$@\"" - \
  timeout -k 5 30 "$orrery" run --ranks-per-machine 2 -- sh -c "$work/openmpi-5" 2>&1 < /dev/null)
status=$?
[[ $said != *"Build Orrery again,"* ]] || broken "status $status: $(grep "Build Orrery again," <<< "$said")"
[[ $status = 0 && $said == *"sum is 2"*"sum is 2"* ]] || cannot "the job ended with $status for another reason: $said"
held "both ranks have the sum"
