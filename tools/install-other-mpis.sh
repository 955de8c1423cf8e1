#!/usr/bin/env bash
# Installs, under build/other-mpis, the MPI libraries that some cases need and Debian 12 lacks. They
# come from conda-forge. One that is not to be had is left out, and its cases say "cannot run".
set -euo pipefail

folder="$(cd "$(dirname "$0")/.." && pwd)/build/other-mpis"

if ! command -v micromamba > /dev/null; then
  echo "micromamba is not installed, so the cases that need other MPI libraries can't run." >&2
  exit 0
fi

for package in openmpi=4.1.4 openmpi=5 mpich=5; do
  prefix=$folder/${package/=/-}
  [[ ! -e $prefix/complete ]] || continue
  echo "Installing $package"
  rm -rf "$prefix"
  if timeout 300 micromamba create --yes --quiet --prefix "$prefix" --override-channels \
    --channel conda-forge "$package" < /dev/null > /dev/null; then
    touch "$prefix/complete"
  else
    rm -rf "$prefix"
    echo "$package could not be installed, so its cases can't run." >&2
  fi
done
