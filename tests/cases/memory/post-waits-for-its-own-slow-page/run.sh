#!/bin/bash
# Bug: A post of a short receive does not return until its buffer's page has come in, so never on a hung file system.
# Found by: the developers, who had listed it as a limit.
# Promise: docs/contract.md 4: an operation "never hangs". The rank can get no error and set no timeout meanwhile.
# Cause: is_mapped (src/rank/memory/page_check.cpp) touches a short buffer, to refuse a bad one. With CONTROL=1 the page is quick.
. "$(dirname "$0")/../../lib.sh"
native case.cpp
timeout -k 2 60 "$orrery" run --machines 1 --ranks-per-machine 1 -- "$work/case" > "$work/out" 2>&1 < /dev/null
read -r _ took < <(grep '^took' "$work/out") || cannot "the job failed: $(cat "$work/out")"
((took < 5000)) || broken "the post took $took ms"
held "the post took $took ms"
