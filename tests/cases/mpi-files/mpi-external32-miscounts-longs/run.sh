#!/bin/bash
# Bug: In external32 a long takes 4 B, but counts, extents, the shared pointer and derived filetypes all take it for 8 B.
# Found by: the developer, while fixing mpi-external32-misplaces-longs-in-a-file.
# Promise: docs/mpi.md, Files: "On both transports, Orrery mends Open MPI's calls on files."
# Cause: Open MPI converts the data, but measures every type as it is in memory.
. "$(dirname "$0")/../../lib.sh"
on_both_transports
mpi_program ranks.cpp
OMPI_MCA_mpi_yield_when_idle=1 timeout -k 2 40 "$orrery" run --mpi-transport "$TRANSPORT" --machines 2 -- "$work/ranks" "$work/numbers" < /dev/null > "$work/out" 2>&1
cat "$work/out"
grep -q '^wrong' "$work/out" && broken "$(grep -c '^wrong' "$work/out") answers were wrong"
[ "$(grep -c '^done' "$work/out")" = 2 ] || cannot "the job did not finish"
held "every place, count and extent was right"
