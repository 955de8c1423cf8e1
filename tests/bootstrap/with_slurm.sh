#!/usr/bin/env bash
# with_slurm.sh COMMAND...: runs the command on a Slurm cluster of two nodes, "first" and "second",
# and of as many more as FURTHER_NODES says.
# The cluster lives in network, mount and process namespaces of its own, and ends with the
# command. Needs root.
set -euo pipefail

if [[ $$ != 1 ]]; then
  exec unshare --net --uts --pid --mount-proc --kill-child "$0" "$@"
fi

state=/run/slurm-test
mount -t tmpfs tmpfs /run
nodes=(first second $(seq -f further%g "${FURTHER_NODES:-0}"))
mkdir -p $state/{controller,tmp} "${nodes[@]/#/$state/}"
ip link set lo up
# Slurm resolves no name on a host whose only address is 127.0.0.1.
ip address add 127.0.0.2/8 dev lo
hostname controller
echo "127.0.0.1 localhost controller ${nodes[*]}" > $state/hosts
mount --bind $state/hosts /etc/hosts

export SLURM_CONF=$state/slurm.conf
cat > "$SLURM_CONF" << END
ClusterName=test
SlurmctldHost=controller
SlurmUser=root
AuthType=auth/munge
AuthInfo=socket=$state/munge.socket
StateSaveLocation=$state/controller
SlurmdSpoolDir=$state/%n
SlurmctldPidFile=$state/controller.pid
SlurmdPidFile=$state/%n.pid
TmpFS=$state/tmp
ProctrackType=proctrack/linuxproc
TaskPlugin=task/none
SelectType=select/cons_tres
SelectTypeParameters=CR_CPU
SlurmdParameters=config_overrides
$(for index in "${!nodes[@]}"; do echo "NodeName=${nodes[index]} Port=$((7001 + index)) CPUs=4"; done)
PartitionName=all Nodes=ALL Default=YES State=UP
END

mungekey --create --keyfile=$state/munge.key
munged --force --socket=$state/munge.socket --key-file=$state/munge.key \
  --pid-file=$state/munge.pid --log-file=$state/munge.log --seed-file=$state/munge.seed
slurmctld -D > $state/controller.log 2>&1 &
for node in "${nodes[@]}"; do
  unshare --uts --mount sh -c "hostname $node && mount -t tmpfs tmpfs $state/tmp &&
    exec slurmd -D -N $node" > $state/$node.log 2>&1 &
done

until [[ $(sinfo --noheader --states=idle --format=%D 2> /dev/null) == "${#nodes[@]}" ]]; do
  if ((SECONDS > 40)); then
    tail $state/*.log >&2
    exit 1
  fi
  sleep 0.1
done

"$@"
