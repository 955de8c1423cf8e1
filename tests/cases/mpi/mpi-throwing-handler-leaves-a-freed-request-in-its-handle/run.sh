#!/bin/bash
# Bug: If an error handler throws (MPI::ERRORS_THROW_EXCEPTIONS, or a C++ program's own) or leaves by longjmp, a wait or test frees the failed request but
#   leaves its address in the program's handle. The next request gets that memory. So the usual clean-up, "cancel or wait for what isn't MPI_REQUEST_NULL",
#   hits another operation: here a receive from a survivor succeeds without its message. A wait for both handles frees one request twice.
#   It holds for MPI_Wait, Waitany, Waitall, Waitsome and Testall. Under a plain mpirun the handle is null before the handler runs.
# Found by: the independent test of MPI, by a model.
# Kind: wrong answer, use after free
# Takes: one fault (a killed rank), or a truncated message (FAULT=truncate)
# Promise: docs/mpi.md, After a loss: "Every wait and test reports a failed request, and frees it"; "Survivors go on talking".
# Cause: report_failed_requests in src/mpi/pml/reports.cpp gives Open MPI copies of the handles, and writes them back only after the handler has returned.
#   hand_over_errors also leaks its reference to the communicator then.
# Control: MPI_ERRORS_RETURN.
. "$(dirname "$0")/../../lib.sh"
mpi_program ranks.cpp
dies=dies; [ "${FAULT:-}" != truncate ] || dies=
OMPI_MCA_mpi_yield_when_idle=1 timeout -k 2 40 "$orrery" run --on-failure continue --machines 3 --ranks-per-machine 1 \
  -- "$work/ranks" "${CONTROL:-0}" $dies < /dev/null > "$work/out" 2>&1
cat "$work/out"
grep -q "^the failed request" "$work/out" || cannot "the wait did not end"
grep -q "handle is null" "$work/out" || broken "the handle of a freed request was kept; the next receive: $(grep '^received' "$work/out")"
grep -q '^received 42, cancelled 0' "$work/out" || broken "the survivor's message did not come"
held "the handle was null, and the survivor's message came"
