#!/usr/bin/env bash
# Bug: A quarter or a half of a job's machines freeze at once, as when a switch fails, and wake after 8 s. The agents' datagrams rise from 100 a second each
#   to thousands. On a host that can't carry so many, live ranks then lose each other, and each false loss feeds the storm.
# Promise: Promise 4: "Peers that were not involved carry on throughout", and every survivor knows within 5 s.
# Cause: Each piece of news made every agent ping the suspect for itself, and nothing limited an agent's datagrams.
# Size: MACHINES, RANKS and ONE_IN choose another. docs/scale.md has the commands for 32 cores. With CONTROL=1 only one machine freezes.
. "$(dirname "$0")/../../lib.sh"
native watcher.cpp
machines=${MACHINES:-100}
ranks=${RANKS:-1}
one_in=${ONE_IN:-2}
[ -z "${CONTROL:-}" ] || one_in=$machines
# What an agent may send in a second, as a mean over those that run. The job starts with about 70.
limit=1500

hosts 1
on 0 "$orrery" run --machines "$machines" --ranks-per-machine "$ranks" --on-failure continue -- "$work/watcher" "$one_in" > "$work/said" 2>&1 < /dev/null &
for _ in {1..600}; do grep -qs '^fault' "$work/said" && break; sleep 0.1; done
grep -q '^fault' "$work/said" || cannot "the job did not start: $(tail -n 1 "$work/said")"
fault=$EPOCHREALTIME
# Each machine is a session. This order wakes it as a whole: a rank that slept on beside its agent would rightly be reported as stopped.
processes=$(ps -o pid= --sort=sid -p "$(processes_on 0 | paste -sd,)" | tr -d ' ')

# Notes the time, the datagrams sent so far, and how many agents run.
sample() { awk -v now="$EPOCHREALTIME" -v agents="$1" '$1 == "Udp:" && $5 ~ /^[0-9]/ {print now, $5, agents}' "/proc/${processes%%$'\n'*}/net/snmp" >> "$work/sent"; }
until ((${EPOCHREALTIME/./} - ${fault/./} >= 8000000)); do
  sample $((machines - machines / one_in))
  sleep 1
done
sample "$machines"
# shellcheck disable=SC2086 # One word for each process.
kill -CONT $processes
for _ in {1..45}; do
  sleep 1
  sample "$machines"
  (($(grep -c '^rank' "$work/said") == machines * ranks)) && break
done
for _ in {1..3}; do
  sleep 1
  sample "$machines"
done

read -r peak last < <(awk 'NR > 1 {rate = ($2 - sent) / ($1 - at) / agents; if (rate > peak) peak = rate} {at = $1; sent = $2; agents = $3} END {printf "%d %d\n", peak, rate}' "$work/sent")
read -r told knew back false_losses still_lost < <(awk '$1 == "rank" {++told; if ($2 > knew) knew = $2; if ($3 > back) back = $3; wrong += $4; lost += $5}
  $1 == "late" {++wrong} END {print told + 0, knew + 0, back + 0, wrong + 0, lost + 0}' "$work/said")
grep -v '^rank\|^late\|^fault' "$work/said" | tail -n 3
figures="$false_losses false losses, all knew after $knew s and were back after $back s; at most $peak datagrams a second, and $last at the end"
((told == machines * ranks)) || broken "only $told ranks reported; $figures"
((still_lost == 0)) || broken "$still_lost ranks stayed lost; $figures"
((false_losses == 0 && peak <= limit)) && awk "BEGIN {exit !($knew <= 5)}" || broken "$figures"
held "$figures"
