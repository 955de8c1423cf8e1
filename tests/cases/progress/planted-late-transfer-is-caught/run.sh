#!/bin/bash
# Bug: None in Orrery. This guards the fault checker, whose allowance for the host's stalls must not hide a transfer that Orrery makes late.
# Promise: docs/contract.md 5: only "time for which the host ran nothing on a core" may be subtracted.
# Cause: An agent is stopped for 0.3 s, and the checker is not told. That happens once on quiet cores, and once while they are taken away in turn,
#   so that one of them is stalled at every moment. There is no control.
. "$(dirname "$0")/../../lib.sh"
[ -x "$build/tests/faults-checker" ] || cannot "the tests are not built"
chrt --fifo 60 true || lacks "real-time priority"
for cores in quiet stalled; do
  CORES_ARE=$cores /usr/bin/python3 -B "$here/plant.py" "$checkout/tests/faults/injector" short --build "$build" --records "$work/records" > "$work/log"
  status=$?
  [ $status != 77 ] || lacks "network namespaces"
  tail -n 1 "$work/log" | grep '^{"faults"' || { tail "$work/log"; cannot "the injector ended with $status"; }
  ((status != 0)) && awk '$1 == "LATE" && $3 > 200 { found = 1 } END { exit !found }' "$work/log" || broken "the stop on $cores cores was not caught"
done
held "both stops were caught"
