#!/usr/bin/env bash
# install-packages.sh [--without-tests]: installs whatever tools/packages.txt names and this machine
# lacks. Asks nothing.
set -euo pipefail

list="$(dirname "$0")/packages.txt"

if ! command -v dpkg-query > /dev/null; then
  echo "This is not Debian, so make sure that the equivalents of $list are installed." >&2
  exit 0
fi

left_out=''
[[ ${1-} != --without-tests ]] || left_out='/^# Checks and tests/,$d'
wanted=$(sed -e "$left_out" -e 's/\s*#.*//' -e '/^$/d' "$list" | sort -u)
list_installed() {
  dpkg-query --show --showformat='${db:Status-Status} ${Package}\n' | sed -n 's/^installed //p' | sort -u
}
installed=$(list_installed)
mapfile -t missing < <(comm -23 <(echo "$wanted") <(echo "$installed"))
((${#missing[@]} > 0)) || exit 0

as_root=()
((EUID == 0)) || as_root=(sudo)

# Debian starts a new service at once, and at every boot. The tests start their own Slurm and sshd, in
# namespaces. A service that the machine had before is its owner's business.
disable_new_services() {
  local service
  for service in $(comm -13 <(echo "$installed") <(list_installed) | sed 's/^openssh-server$/ssh/' | grep -xE 'munge|slurmctld|slurmd|ssh'); do
    "${as_root[@]}" invoke-rc.d "$service" stop || true
    "${as_root[@]}" update-rc.d "$service" disable || echo "$service is still started at boot." >&2
  done
}
trap disable_new_services EXIT

echo "Installing ${missing[*]}"
apt=("${as_root[@]}" env DEBIAN_FRONTEND=noninteractive apt-get -qq -o DPkg::Lock::Timeout=300)
"${apt[@]}" update || echo "The package lists could not all be updated; trying with what there is." >&2
"${apt[@]}" install --yes --no-install-recommends "${missing[@]}" < /dev/null
