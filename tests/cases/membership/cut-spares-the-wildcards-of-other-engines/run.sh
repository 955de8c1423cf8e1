#!/usr/bin/env bash
# Bug: After a cut between two machines that have several engines, only the two engines that have met it fail their ranks' wildcards.
# Promise: docs/contract.md, 4: a cut between two machines fails wildcards at those two ends, within 5 s of the first post between them.
# shellcheck source=tests/cases/lib.sh
. "$(dirname "$0")/../../lib.sh"
native case.cpp
hosts 6
export ORRERY_ENGINES=2
[ -z "${CONTROL:-}" ] || ORRERY_ENGINES=1
: > "$work/job"
lines() { grep -cE "^($1)" "$work/job"; }
for m in {0..5}; do
  on $m timeout -k 2 40 "$orrery" run --pmix off --on-failure continue --machines 6 --ranks-per-machine 2 --machine-index $m \
    --meet "$(address 0):7000" -- "$work/case" "$work/go" 6 >> "$work/job" 2>&1 < /dev/null &
done
for _ in {1..200}; do (($(lines ready) == 12)) && break; sleep 0.1; done
(($(lines ready) == 12)) || cannot "the job did not start: $(tail -n 1 "$work/job")"
# No engine of either is a neighbour of one of the other.
sever 0 3
touch "$work/go"
for _ in {1..150}; do (($(lines 'failed|waits') == 12)) && break; sleep 0.1; done
(($(lines 'failed|waits') == 12)) || cannot "not every rank has reported"
told=$(awk '/^failed/ { print $2 }' "$work/job" | sort -n | xargs)
[ "$told" = "0 1 6 7" ] || broken "of the ranks 0, 1, 6 and 7 at the two ends, the wildcards failed at: $told"
held "the wildcards failed at all four ranks of the two ends, and nowhere else"
