#!/bin/bash
# cut.sh CHECKOUT FOLDER MACHINES OPTIONS PROGRAM...: runs a job with one launcher in each of several network
# namespaces. When FOLDER/cut appears, the switch drops the packets of each "FROM TO [CONDITION]" line in it, until FOLDER/heal does.
# shellcheck source=tests/cases/lib.sh
. "$(dirname "$0")/../cases/lib.sh"
folder=$2 machines=$3
read -ra options <<< "$4"
shift 4
hosts "$machines"
launchers=()
for ((machine = 0; machine < machines; ++machine)); do
  on "$machine" "$ORRERY_UNDER_TEST" run --machines "$machines" --machine-index "$machine" --meet "$(address 0):7000" \
    "${options[@]}" -- "$@" &
  launchers+=($!)
done
await() { until [ -e "$folder/$1" ] || [ -e "$folder/end" ]; do sleep 0.05; done; }
await cut
[ -e "$folder/cut" ] || exit 1
rules=$(while read -r from to only; do echo "ip saddr $(address "$from") ip daddr $(address "$to") $only drop;"; done < "$folder/cut")
on hub nft -f - <<< "table bridge faults { chain c { type filter hook forward priority 0; $rules }; }" || cannot "no nftables"
await heal
[ -e "$folder/heal" ] && heal
for machine in "${!launchers[@]}"; do
  wait "${launchers[machine]}"
  echo "launcher $machine exits with $?"
done
