#!/bin/bash
# Bug: A simulated machine's process is stopped for 4 s amid a write to a slow reader. The job ends with 0, but a line of 40 KB is torn.
# Found by: the review of the changed checks, by a model.
# Promise: docs/running.md: "Their output arrives in whole lines".
# Cause: The others take its turn at writing after 3 s, or they would block for good. Once continued, it writes the rest of its line amid theirs.
. "$(dirname "$0")/../../lib.sh"
read -r status torn < <(timeout -k 2 60 python3 "$here/../short-pause-of-a-machine-tears-lines/case.py" "$orrery" 1 4 40000)
[ "$status" = 0 ] || cannot "the job gave the status '$status'"
[ "$torn" = 0 ] || broken "$torn lines were not whole"
held "all lines were whole"
