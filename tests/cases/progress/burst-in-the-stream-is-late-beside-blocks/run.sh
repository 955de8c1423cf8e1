#!/bin/bash
# Bug: A machine sends three blocks, and 128 pipelined messages of 8 KB to a fourth machine. Its sockets take only 16 KB. The messages are late.
# Promise: docs/contract.md 5: "a posted transfer finishes within twice its wire time plus 50 ms".
# Cause: The control stream carries one socketful in each pass through the blocks' queue at the port. The control has sockets of 256 KB.
. "$(dirname "$0")/../../lib.sh"
simulation case.cpp
verdict=$(timeout 90 "$work/case" ${CONTROL:+control}) || cannot "the program gave no verdict"
${verdict%%:*} "${verdict#*: }"
