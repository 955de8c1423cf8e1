#!/usr/bin/env bash
# Bug: Under a quota of two cores for two ranks, the agent took a third core that it could see for a spare one, and polled there. The kernel then
#   throttled the whole job. `orrery doctor` saw no limit of a nested group, or of version 1.
# Cause: The layout knew no quota, and the doctor read two files at the top of /sys/fs/cgroup.
. "$(dirname "$0")/../../lib.sh"
(($(nproc) >= 3)) || lacks "three cores"
if [ -e /sys/fs/cgroup/cpu/cpu.cfs_quota_us ]; then
  outer=/sys/fs/cgroup/cpu$(sed -n 's/^[0-9]*:cpu\(,cpuacct\)\?://p' /proc/self/cgroup)/$net quota=cpu.cfs_quota_us
else
  outer=/sys/fs/cgroup/$net quota=cpu.max
fi
mkdir -p "$outer/inner" || lacks "control groups"
trap 'rmdir "$outer/inner" "$outer"; clean_up' EXIT
echo 200000 > "$outer/$quota" || lacks "quotas of control groups"
inside() { (echo $BASHPID > "$outer/inner/cgroup.procs" && exec timeout 60 "$orrery" "$@" < /dev/null); }

spare=$(inside run --bind core --ranks-per-machine 2 -- sh -c 'echo "<$ORRERY_SPARE_CORES>"' | uniq)
[ "$spare" = "<>" ] || broken "the spare cores are $spare"
inside doctor --ranks-per-machine 2 | grep "allows 2.0 cores" || broken "the doctor doesn't tell of the quota"
held "the agent has no core to poll on, and the doctor says why"
