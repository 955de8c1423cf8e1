#!/bin/bash
# Bug: In external32, a read that meets the end of the file counts rightly, but overwrites all the rest of the buffer with whatever a scratch buffer
#   held. With "native" the rest stays as it was. A plain mpirun has it too.
# Found by: the independent test of MPI, by a model.
# Kind: wrong answer (minor: MPI only implies that what is beyond the count stays, as for a receive)
# Takes: plain use
# Promise: docs/mpi.md, Files: "Orrery mends Open MPI's calls on files"; "A read that meets the end of the file counts what was there."
# Cause: mca_common_ompio_file_read unpacks its whole temporary buffer, however much was read. `access` in src/mpi/io/representation.cpp doesn't mend that.
# Control: the representation "native".
. "$(dirname "$0")/../../lib.sh"
mpi_program ranks.c
timeout -k 2 40 "$orrery" run --machines 1 --ranks-per-machine 1 -- "$work/ranks" "$work/numbers" "${CONTROL:-0}" < /dev/null > "$work/out" 2>&1
cat "$work/out"
changed=$(sed -n 's/^changed //p' "$work/out")
[ -n "$changed" ] || cannot "the job did not finish"
((changed == 0)) || broken "$changed numbers beyond those that were read have changed"
mpi_program forms.c
timeout -k 2 40 "$orrery" run -- "$work/forms" "$work/items" < /dev/null > "$work/out" 2>&1
! grep ^wrong "$work/out" || broken "a read of part of an item had a wrong outcome"
grep -q ^through "$work/out" || cannot "the second job did not finish: $(cat "$work/out")"
held "the rest of the buffer is as it was"
