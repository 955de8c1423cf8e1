#!/bin/bash
# Bug: A rank has called stop_receiving, and its agent is replaced. For a moment the new agent accepts messages to it, and their sends succeed.
# Promise: orrery.hpp, Endpoint::stop_receiving: "Receives fail and messages are refused from then on".
# Cause: The new agent announces the endpoint when it attaches, and learns only from its first command that it has stopped receiving.
#   It is a race, so the case runs up to 12 jobs. With CONTROL=1 the agent stays, and it runs 4.
. "$(dirname "$0")/../../lib.sh"
native case.cpp
[ -n "${CONTROL:-}" ] && count=4 || count=12
for ((job = 1; job <= count; ++job)); do
  rm -f "$work"/{done,counted}
  timeout -k 2 20 "$orrery" run --pmix off --machines 2 --on-failure continue -- "$work/case" "$work" > "$work/log" 2>&1 < /dev/null
  read -r _ accepted _ refused < <(grep '^accepted' "$work/log") || cannot "the job failed: $(cat "$work/log")"
  [ "$accepted" = 0 ] || broken "in job $job, $accepted sends succeeded after stop_receiving, and $refused were refused"
done
held "no send succeeded in $count jobs"
