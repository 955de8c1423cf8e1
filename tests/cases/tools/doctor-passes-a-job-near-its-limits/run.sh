#!/usr/bin/env bash
# Bug: Under a low `ulimit -n` or `ulimit -v`, `orrery doctor` exits with 0, and the example `hello` then fails.
# Promise: docs/inspecting.md: "The exit status is 1 if a job would fail, and 0 if there are only warnings." (I5)
# Cause: src/cli/doctor/checks.cpp counted only an agent's descriptors, and probes.cpp mapped only one channel.
. "$(dirname "$0")/../../lib.sh"
[ -x "$build/examples/hello" ] || cannot "the examples are not built"
limited() { (ulimit $limit && exec timeout -k 1 25 "$orrery" "$1" $shape "${@:2}") < /dev/null > "$work/$1" 2>&1; }
passed=0
for shape in "" "--machines 2 --ranks-per-machine 4"; do
  for limit in -n\ {25,32,40,128} -v\ {20000,30000,60000,4000000}; do
    limited doctor; doctor=$?
    ((doctor <= 1)) || broken "under ulimit $limit the doctor ended with $doctor"
    [[ $doctor == 0 || ! $limit =~ 128|4000000 ]] || broken "under ulimit $limit: $(grep -m1 BROKEN "$work/doctor")"
    ((doctor == 0)) || continue
    ((++passed))
    # Behind `env`, the program gets a PMIx server.
    limited run -- "$build/examples/hello" && limited run -- env "$build/examples/hello" ||
      broken "under ulimit $limit the doctor passed '$shape', and then: $(head -n 1 "$work/run")"
  done
done
held "the doctor passed $passed of 16 jobs, and those ran"
