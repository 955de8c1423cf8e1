#!/bin/bash
# Bug: A job of 16 machines has descriptors for its control connections, but for few lanes. Each rank sends eight messages of 100 KB to each other one,
#   by the automatic protocol. That takes seconds, or loses live machines. 64e4309 has mended only payloads that may come in the control stream.
# Promise: docs/contract.md 5: "Between live, connected peers, a posted transfer finishes within twice its wire time plus 50 ms". (B13)
# Cause: A pull has no way but a lane, and an agent frees descriptors only at its ticks, by breaking the connections of a machine whose lanes have been
#   idle for 0.5 s (Network::free_descriptors).
# Control: LIMIT=1024 passes. LIMIT=40 gave errors.
. "$(dirname "$0")/../../lib.sh"
native case.cpp
export ORRERY_SECRET=$(head -c 16 /dev/urandom | base64)
machines=${MACHINES:-16} limit=${LIMIT:-42} port=$((20000 + $$ % 10000))
for ((m = 0; m < machines; ++m)); do
  (
    ((m == 0)) || ulimit -n "$limit"  # The first launcher has a connection to each other one.
    exec timeout -k 2 60 "$orrery" run --machines "$machines" --machine-index $m --meet "127.0.0.1:$port" \
      -- "$work/case" "${PROTOCOL:-0}"
  ) >> "$work/out" 2>&1 < /dev/null &
done
wait
error=$(grep -m1 '^error: ' "$work/out") && broken "with $limit descriptors and no fault, $error"
took=$(sed -n 's/^took //p' "$work/out" | sort -n | tail -1)
[ -n "$took" ] || cannot "the job did not run: $(head -1 "$work/out")"
((took < 1000)) || broken "with $limit descriptors, messages of 100 KB took $took ms"
held "with $limit descriptors, messages of 100 KB took $took ms"
