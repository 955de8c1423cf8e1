#!/bin/bash
# Bug: A strided message of 64 MB in blocks of one byte takes four times its bound.
# Found by: a reading of docs/limits.md against the contract, by a model.
# Kind: late transfer
# Takes: plain use
# Promise: docs/contract.md 5: "a posted transfer finishes within twice its wire time plus 50 ms".
# Cause: The bound counts bytes, and packing costs some nanoseconds for each block. With CONTROL=1 the blocks have 4 KB.
. "$(dirname "$0")/../../lib.sh"
native column.cpp
output=$(timeout 100 "$orrery" run --machines 2 -- "$work/column" $((${CONTROL:-0} ? 4096 : 1)) < /dev/null) || cannot "the job failed"
read -r took bound gathered <<< "$output"
figures="it took $took ms, with a bound of $bound, and a loop gathers the blocks in $gathered"
((2 * took <= 3 * bound)) || broken "$figures"
held "$figures"
