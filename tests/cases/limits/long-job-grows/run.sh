#!/usr/bin/env bash
# Bug: A job that opens and closes an endpoint, or uses a new context, in every step grows without end. Agents keep a record and a line of the ledger for
#   each endpoint, a library keeps one for each peer that it has had, and a block for every 64 contexts.
# Found by: the audit of the known limits, by a model.
# Kind: other
# Takes: plain use, for long
# Promise: README: "Memory is bounded".
# Seen: in every run. With CONTROL=1 the steps make nothing.
. "$(dirname "$0")/../../lib.sh"
native ranks.cpp
figures=
failed=
for each in ${KINDS:-endpoints:1200 clients:1200 contexts:4000 duplicates:4000 splits:2000 regions:2000}; do
  kind=${each%:*}
  [ -z "${CONTROL:-}" ] || kind=nothing
  read -r heap agent < <(timeout 150 "$orrery" run --machines 2 --ranks-per-machine 2 --on-failure restart -- "$work/ranks" "$kind" "${each#*:}" 2> "$work/errors" < /dev/null)
  [ "${agent:-}" ] || cannot "the job of $kind did not finish: $(tail -n 1 "$work/errors")"
  figures+="$kind: $heap and $agent; "
  ((heap < 200 && agent < 700)) || failed=1
done
[ -z "$failed" ] || broken "a rank's heap and its agent grew by these KB for ${figures%; }"
held "a rank's heap and its agent grew by these KB for ${figures%; }"
