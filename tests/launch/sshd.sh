#!/usr/bin/env bash
# sshd.sh FOLDER: makes keys there, and the files `sshd_config` and `ssh_config` that go with them.
# sshd.sh FOLDER NAME: becomes the sshd of a host with that name, and with a /dev/shm of its own.
# Run that in a network namespace of the test's own. Needs root.
set -euo pipefail
folder=$1

if (($# > 1)); then
  sshd=$(realpath "$(dirname "$0")/../..")/build/openssh-server/usr/sbin/sshd
  [[ -x $sshd ]] || sshd=/usr/sbin/sshd
  # Only an installed server has brought its user.
  exec unshare --uts --mount sh -ec "hostname $2
    mount -t tmpfs tmpfs /dev/shm
    mount -t tmpfs tmpfs /run
    mkdir /run/sshd
    (grep -v ^sshd: /etc/passwd; echo sshd:x:65533:65534::/run/sshd:/usr/sbin/nologin) > /run/passwd
    mount --bind /run/passwd /etc/passwd
    exec '$sshd' -D -f '$folder/sshd_config' -E '$folder/sshd.log'"
fi

mkdir -p "$folder/home"
for key in host user; do ssh-keygen -q -t ed25519 -N '' -f "$folder/$key"; done
echo "* $(cat "$folder/host.pub")" > "$folder/known_hosts"
cat > "$folder/sshd_config" << END
HostKey $folder/host
AuthorizedKeysFile $folder/user.pub
StrictModes no
PidFile none
LogLevel ERROR
SetEnv HOME=$folder/home
END
cat > "$folder/ssh_config" << END
IdentityFile $folder/user
IdentityAgent none
UserKnownHostsFile $folder/known_hosts
KexAlgorithms curve25519-sha256
END
