#!/usr/bin/env bash
# Bug: `orrery run ./app '[1,2]' '[]'`, without the two dashes, is accepted. The program gets the two arguments 1 and 2, and nothing for the empty list.
#   There is no warning, and the status is 0. Likewise `--machine-index 010` and `--machines 010` are read as octal, and mean 8.
# Promise: docs/running.md: "The program may be ... anything else" (R1). src/cli/main.cpp: "The parser never sees a program's own arguments".
# Cause: src/cli/main.cpp hides from CLI11 only what follows `--`, and run_command.cpp takes a command without it. With CONTROL=1 there are dashes.
. "$(dirname "$0")/../../lib.sh"
got=$("$orrery" run --pmix off ${CONTROL:+--} printf '<%s>' '[1,2]' '[]' last) || broken "the command was refused"
[ "$got" = '<[1,2]><[]><last>' ] || broken "the program got $got, for <[1,2]><[]><last>"
ranks=$("$orrery" run --pmix off --ranks-per-machine 010 -- echo | wc -l)
((ranks == 10)) || broken "010 ranks were $ranks"
held "the program got $got"
