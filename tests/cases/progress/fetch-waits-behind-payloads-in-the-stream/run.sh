#!/bin/bash
# Bug: A machine sends three blocks and 16 pipelined messages of 64 KB. A pipelined message of 1 KB that comes the other way takes over 50 ms.
# Promise: docs/contract.md 5: "a posted transfer finishes within twice its wire time plus 50 ms".
# Cause: Its fetch waits in the control stream behind the answers to the others' fetches. The control leaves those messages out.
. "$(dirname "$0")/../../lib.sh"
simulation case.cpp
verdict=$(timeout 90 "$work/case" ${CONTROL:+control}) || cannot "the program gave no verdict"
${verdict%%:*} "${verdict#*: }"
