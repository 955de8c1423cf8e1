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

# Installing an ssh server would open the machine to logins, so the tests' one is only unpacked.
unpacked="$(dirname "$0")/../build/openssh-server"
lacks_sshd() {
  [[ -z $left_out && ! -x $unpacked/usr/sbin/sshd ]] && ! grep -qx openssh-server <<< "$installed"
}
((${#missing[@]} > 0)) || lacks_sshd || exit 0

as_root=()
((EUID == 0)) || as_root=(sudo)

# Debian starts a new service at once, and at every boot. The tests start their own Slurm, in
# namespaces. A service that the machine had before is its owner's business.
disable_new_services() {
  local service
  for service in $(comm -13 <(echo "$installed") <(list_installed) | grep -xE 'munge|slurmctld|slurmd'); do
    "${as_root[@]}" invoke-rc.d "$service" stop || true
    "${as_root[@]}" update-rc.d "$service" disable || echo "$service is still started at boot." >&2
  done
}
trap disable_new_services EXIT

apt=("${as_root[@]}" env DEBIAN_FRONTEND=noninteractive apt-get -qq -o DPkg::Lock::Timeout=300)
"${apt[@]}" update || echo "The package lists could not all be updated; trying with what there is." >&2
if ((${#missing[@]} > 0)); then
  echo "Installing ${missing[*]}"
  "${apt[@]}" install --yes --no-install-recommends "${missing[@]}" < /dev/null
fi
if lacks_sshd; then
  rm -rf "$unpacked"
  mkdir -p "$unpacked"
  cd "$unpacked"
  apt-get -qq download openssh-server
  dpkg-deb --extract openssh-server_*.deb .
fi
