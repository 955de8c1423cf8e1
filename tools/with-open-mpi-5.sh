#!/usr/bin/env bash
# with-open-mpi-5.sh COMMAND...: runs the command in this checkout, within a Debian 13 that has
# Open MPI 5. That system is installed under build/debian-13 at the first use, and has a build/ of
# its own. Without root, or if the system is not to be had, nothing is run and the status is 77.
set -euo pipefail

checkout=$(cd "$(dirname "$0")/.." && pwd)
system=$checkout/build/debian-13

skip() {
  echo "Skipped with Open MPI 5: $*" >&2
  exit 77
}

unshare --mount true 2> /dev/null || skip "that needs root"
if [[ ! -e $system/complete ]]; then
  packages=$(sed -e '/^# Checks and tests/,$d' -e 's/\s*#.*//' -e '/^$/d' "$checkout/tools/packages.txt" | tr '\n' ,)
  packages+=gfortran,iproute2,jq,libgmock-dev,libmpich-dev,libxxhash-dev,mount,mpich,nftables,procps,python3
  rm -rf "$system"
  mkdir -p "$system"
  timeout 900 mmdebstrap --quiet --variant=apt --include="$packages" trixie "$system" < /dev/null ||
    skip "Debian 13 could not be installed"
  touch "$system/complete"
fi

# shellcheck disable=SC2016 # The inner shell expands these.
exec unshare --mount bash -ec '
  system=$1 checkout=$2 cache=$3
  shift 3
  mkdir -p "$system$checkout" "$system/build" "$system/ccache" "$cache"
  cp /etc/hosts "$system/etc/hosts"
  mount --bind "$system" "$system"
  for folder in /dev /proc /sys; do mount --rbind "$folder" "$system$folder"; done
  mount --bind "$checkout" "$system$checkout"
  mount --bind "$system/build" "$system$checkout/build"
  mount --bind "$cache" "$system/ccache"
  exec chroot "$system" env -i -C "$checkout" HOME=/root PATH=/usr/bin:/usr/sbin \
    CCACHE_DIR=/ccache CCACHE_BASEDIR="$checkout" CCACHE_NOHASHDIR=1 "$@"
' - "$system" "$checkout" "${XDG_CACHE_HOME:-$HOME/.cache}/orrery/ccache-debian-13" "$@"
