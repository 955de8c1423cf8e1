#!/usr/bin/env bash
# sshd.sh FOLDER: makes keys there, and the files `sshd_config` and `ssh_config` that go with them.
# sshd.sh FOLDER NAME: becomes the sshd of a host with that name, and with a /dev/shm of its own.
# Run that in a network namespace of the test's own. Needs root.
set -euo pipefail
folder=$1

if (($# > 1)); then
  exec unshare --uts --mount sh -ec "hostname $2
    mount -t tmpfs tmpfs /dev/shm
    mount -t tmpfs tmpfs /run
    mkdir /run/sshd
    exec /usr/sbin/sshd -D -f '$folder/sshd_config' -E '$folder/sshd.log'"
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
