#!/usr/bin/env bash
# Bug: Ranks print lines that end in CR LF, as CSV (RFC 4180) has them. Where stdio's buffer ends between the two bytes, another rank's lines
#   come in between: two records run together, and an empty one appears later. The status is 0.
# Promise: docs/running.md: "Their output arrives in whole lines (up to 1 MB)." (R2)
# Cause: src/launch/output.cpp, forward_some, and printer.cpp, print: a carriage return counts as a line's end, even if the output is no terminal.
#   With CONTROL=1 the lines end in LF alone.
. "$(dirname "$0")/../../lib.sh"
gcc -O1 "$here/rows.c" -o "$work/rows" || cannot "rows.c does not compile"
end=$'\r\n'; [ -z "${CONTROL:-}" ] || end=$'\n'
"$orrery" run --pmix off --machines 2 --ranks-per-machine 2 -- "$work/rows" "$end" > "$work/out" || cannot "the job failed"
bad=$(grep -cvE $'^[0-3],[0-9]+,[0-9]+\r?$' "$work/out")
grep -m2 -vE $'^[0-3],[0-9]+,[0-9]+\r?$' "$work/out" | cat -A
((bad == 0)) || broken "$bad of $(wc -l < "$work/out") lines are not what any rank printed"
held "all $(wc -l < "$work/out") lines are whole"
