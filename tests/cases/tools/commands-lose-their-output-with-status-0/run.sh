#!/usr/bin/env bash
# Bug: `orrery status > /dev/full` prints nothing and exits with 0, and so do the other commands. With `--watch` it goes on printing into the void.
# Promise: docs/running.md: "Output that can't be written, as on a full disk, is a failure with the status 1."
# Cause: src/cli/main.cpp never asked whether standard output had taken what was printed.
. "$(dirname "$0")/../../lib.sh"
: > "$work/job"
"$orrery" run --pmix off -- sh -c "echo ready; until [ -e $work/go ]; do sleep 0.05; done" < /dev/null >> "$work/job" 2>&1 &
job=$!
for _ in {1..200}; do grep -q ^ready "$work/job" && break; sleep 0.05; done
"$orrery" status $job > /dev/null || cannot "the job can't be seen"
wrong=
for command in "status $job" "status $job --json" "status $job --watch" settings explain doctor --version help; do
  timeout 10 "$orrery" $command > /dev/full 2> "$work/errors"
  [ $? = 1 ] && grep -q 'cannot write' "$work/errors" || wrong+=" '$command'"
done
touch "$work/go"
wait $job
[ -z "$wrong" ] || broken "these told of no failure:$wrong"
held "every command failed, and said why"
