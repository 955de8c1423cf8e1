#!/usr/bin/env bash
# Bug: Two machines each have IPv4 and IPv6, and reach each other by both. They meet over IPv6, and one has `--listen eth0`, which gives its agent the IPv4
#   address. The job starts and works, and after about 4 s the two sound machines lose each other. The agents blame a firewall, of which there is none.
#   The same befalls a machine that rejoins with an address of the other family, or that reaches a meeting at `[::]` by another family than the rest.
# Found by: the independent test of the launcher, by a model.
# Kind: false loss
# Takes: an unusual setting
# Promise: docs/running.md: "`--listen HOST[:PORT]` or `--listen INTERFACE` chooses another" address, and it asks only that "Machines must reach each
#   other at their own addresses". A machine comes back "with any disk, clock and address". (R12, R16)
# Cause: src/os/datagrams.cpp: `send` uses the one socket that is bound to the agent's own address, and ignores that it can't send to the other family.
#   Streams are dialled from a socket of the right family, so only the heartbeats are lost.
# Fix: Send from a second socket of the other family. Or else refuse such a machine at the meeting and at a rejoin, with the reason.
# Seen: 5 of 5 runs, and the control in 0 of 5.
#   With CONTROL=1 both have `--listen eth0`.
. "$(dirname "$0")/../../lib.sh"
native ../../common/timed-sums/ranks.cpp
hosts 2
for m in 0 1; do on $m ip address add "fd78::$((m + 1))/64" dev eth0 nodad || cannot "no IPv6"; done
for m in 0 1; do
  listen=(--listen eth0)
  [ $m = 1 ] || [ -n "${CONTROL:-}" ] || listen=()
  on $m timeout 40 "$orrery" run -v --machines 2 --machine-index $m --meet '[fd78::1]:7000' "${listen[@]}" -- "$work/ranks" 7 > "$work/log-$m" 2>&1 &
  launcher[m]=$!
done
for m in 0 1; do wait "${launcher[m]}"; statuses+=($?); done
grep -hv 'rank . is process' "$work"/log-?
[ "${statuses[*]}" != "2 2" ] || held "the launchers refused to start such a job"
[ "${statuses[*]}" = "0 0" ] || broken "a job with no fault ended with ${statuses[*]}"
held "70 rounds succeeded"
