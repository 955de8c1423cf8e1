#!/usr/bin/env bash
# with_hosts.sh COUNT COMMAND...: runs the command on a login node from which `ssh -F $SSH_FOLDER/ssh_config`
# reaches the hosts n1, n2 and so on. Each has a real sshd, whose id is in $SSH_FOLDER/NAME.pid.
# All live in network, mount and process namespaces of their own, and end with the command. Needs root.
set -euo pipefail

if [[ $$ != 1 ]]; then
  exec unshare --net --uts --pid --mount-proc --kill-child "$0" "$@"
fi

sshd=$(dirname "$0")/sshd.sh
count=$1
shift
SSH_FOLDER=$(mktemp --directory)
export SSH_FOLDER
trap 'rm -rf "$SSH_FOLDER"' EXIT
"$sshd" "$SSH_FOLDER"
hostname login
# Neither a resolver's socket nor its address is in reach from here.
mount -t tmpfs tmpfs /run
address() { echo "10.79.$(($1 / 250)).$(($1 % 250 + 1))"; }
for ((host = 1; host <= count; ++host)); do echo "$(address $host) n$host"; done > /run/hosts
echo "127.0.0.1 localhost login" >> /run/hosts
mount --bind /run/hosts /etc/hosts
ip link set lo up
ip link add switch up type bridge
ip address add "$(address 0)/16" dev switch

for ((host = 1; host <= count; ++host)); do
  unshare --net sh -ec "ip link add eth0 up type veth peer name n$host netns 1
    ip address add $(address $host)/16 dev eth0
    ip link set lo up
    nsenter --target 1 --net ip link set n$host up master switch
    exec '$sshd' '$SSH_FOLDER' n$host" &
  echo $! > "$SSH_FOLDER/n$host.pid"
done
for ((host = 1; host <= count; ++host)); do
  until (: < "/dev/tcp/n$host/22") 2> /dev/null; do
    ((SECONDS < 100)) || { cat "$SSH_FOLDER/sshd.log" >&2 && exit 1; }
    sleep 0.05
  done
done

"$@"
