#!/bin/bash
# Bug: With an Open MPI that was linked with -Bsymbolic, Orrery could not wrap the functions that give wrong answers. A job on Open MPI's transports
#   kept those, with a notice. Over Orrery, MPI_Init failed.
# Found by: the review of known issues, by a model.
# Kind: wrong answer
# Takes: plain use, of such a build
# Promise: docs/mpi.md, "What Orrery corrects in Open MPI". (P1)
# Cause: `interpose` rewrote only entries of the global offset table, which such a library has none of for its own functions.
. "$(dirname "$0")/../../lib.sh"
. "$here/../mpi-programs/everywhere.sh"
[ "$(uname -m)" = x86_64 ] || lacks "an x86-64 processor"
mpi_program ../mpi-vector-with-a-stride-of-minus-one-goes-forwards/datatypes.cpp
hosts 1
library=$(ldd "$work/datatypes" | awk '/libmpi\.so/ { print $3 }')
python3 "$here/bind.py" "$library" "$work/${library##*/}" || cannot "the library could not be rewritten"
export LD_LIBRARY_PATH=$work
expect_right_everywhere 2 "$work/datatypes" 500
held "500 random datatypes were right"
