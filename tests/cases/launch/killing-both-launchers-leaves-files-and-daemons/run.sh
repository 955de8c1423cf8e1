#!/bin/bash
# Bug: Both `orrery` and `orrery-job` get SIGKILL at once. The ranks' own children run on, and the folder /dev/shm/orrery-* stays.
# Found by: the audit of the known limits, by a model.
# Kind: other
# Takes: one fault
# Promise: docs/running.md: "No process or file is left, not even a rank's daemon, and not even if the launcher is killed with SIGKILL." (R4)
# Cause: Each of the two cleaned up only for the other, and the machines' processes died with the second. With CONTROL=1 only that is killed.
. "$(dirname "$0")/../../lib.sh"
hosts 1
for state in running stopped; do
  on 0 "$orrery" run --machines 3 --ranks-per-machine 2 -- \
    sh -c 'setsid sh -c "sleep 600 & touch \$PMIX_SERVER_TMPDIR/file\$\$; echo in \$PMIX_SERVER_TMPDIR; wait" & wait' > "$work/job" 2>&1 < /dev/null &
  for _ in {1..300}; do [ "$(grep -cs '^in /' "$work/job")" = 6 ] && break; sleep 0.1; done
  folder=$(sed -n 's|^in \(/.*/orrery-[^/]*\)/0$|\1|p' "$work/job" | head -n 1)
  [ -d "$folder" ] || cannot "the job did not start: $(cat "$work/job")"
  named() { for each in $(processes_on 0); do [ "$(cat "/proc/$each/comm" 2> /dev/null)" != "$1" ] || echo "$each"; done; }
  launchers="$(named orrery-job) $([ -n "${CONTROL:-}" ] || named orrery)"
  [ $state = running ] || kill -STOP $(named orrery-machine)
  # Neither may act on the other's death.
  kill -STOP $launchers
  kill -KILL $launchers
  for _ in {1..150}; do [ -z "$(processes_on 0)" ] && break; sleep 0.1; done
  left=$(processes_on 0 | wc -l)
  [ ! -e "$folder" ] || { rm -rf "$folder"; broken "with the machines $state, the folder and $left processes were left"; }
  ((left == 0)) || broken "with the machines $state, $left processes were left"
  rm "$work/job"
done
held "nothing was left"
