#!/usr/bin/env bash
# demo.sh ORRERY: runs a short Larkspur job that fits this host's cores and memory.
set -euo pipefail

orrery=$1
cores=$(nproc)
free_mib=$(awk '/^MemAvailable/ { print int($2 / 1024) }' /proc/meminfo)

# As in the reference setting, each machine keeps cores for its agent, if there are enough.
if ((cores >= 30)); then
  machines=3 ranks=8 scale=1
elif ((cores >= 12)); then
  machines=3 ranks=$((cores / 3 - 2)) scale=1
elif ((cores >= 4)); then
  machines=2 ranks=$((cores / 2 - 1)) scale=0.5
else
  machines=2 ranks=1 scale=0.1
  echo "With $cores cores the agents share theirs with the ranks, so the ratio will be higher."
fi
((free_mib >= machines * ranks * 1024)) || scale=0.05

report=$("$orrery" doctor --machines $machines --ranks-per-machine $ranks || true)
if [[ $report =~ other\ work\ keeps\ ([0-9]+)\ busy ]] && ((BASH_REMATCH[1] > cores / 4)); then
  echo "Other work keeps ${BASH_REMATCH[1]} of these $cores cores busy, so the ratio will measure its load."
fi

set -x
exec "$orrery" bench larkspur --machines $machines --ranks-per-machine $ranks --scale $scale --steps 20
