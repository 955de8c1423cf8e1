#!/usr/bin/env bash
# installed.sh SOURCE BUILD CHECK: installs Orrery, moves the prefix, and uses it as a user would.
set -euxo pipefail

source=$1 build=$2 check=$3
scratch=$(mktemp --directory)
trap 'rm -rf "$scratch"' EXIT
cd "$scratch"
prefix=$scratch/prefix
export ORRERY_BIND=none

cmake --install "$build" --prefix "$scratch/before-the-move" > /dev/null
mv before-the-move "$prefix"

run() { "$prefix/bin/orrery" run --machines 2 --ranks-per-machine 2 -- "$@"; }

# The first program, in one language. The README has it in C++, and the library's page in C.
from_readme() { sed -n "/^\`\`\`$1\$/,/^\`\`\`\$/{//!p}" "$source/README.md" "$source/docs/api.md" > "hello.$1"; }

greets() {
  [[ $(ldd "$1") == *"liborrery.so.0 => $prefix/"* ]]
  [[ $(run "$1") == *"rank 0 heard from rank 3"* ]]
  # Alone, the library has to find the agent by itself.
  [[ $("$1") == "rank 0 heard from rank 0" ]]
}

check_cmake() {
  for pair in cpp:CXX c:C; do
    local suffix=${pair%:*}
    from_readme "$suffix"
    cmake -S "$source/tests/install/outside" -B "$suffix" -DCMAKE_PREFIX_PATH="$prefix" \
      -DLANGUAGE="${pair#*:}" -DSOURCE="$scratch/hello.$suffix"
    cmake --build "$suffix"
    greets "$suffix/hello"
  done
}

# A whole second build would take minutes, so this checks what would be built.
check_fetch_content() {
  from_readme cpp
  cmake -G Ninja -S "$source/tests/install/outside" -B fetched -DCHECKOUT="$source" -DLANGUAGE=CXX -DSOURCE="$scratch/hello.cpp"
  [[ $(ninja -C fetched -t commands hello) == *"-o _deps/orrery-build/bin/orrery-agent "* ]]
  ninja -C fetched -t commands all > commands
  grep -q -- "-o _deps/orrery-build/bin/orrery " commands
  [[ -z $(grep -E "gtest|libmpi|libfabric|$source/(tests|bench|examples)/" commands) ]]
}

check_pkg_config() {
  from_readme c
  read -ra flags < <(PKG_CONFIG_PATH=$prefix/lib/pkgconfig pkg-config --cflags --libs orrery)
  cc -Wall -Werror hello.c -o hello "${flags[@]}"
  greets ./hello
  from_readme cpp
  [[ $(c++ -std=c++17 -E hello.cpp "${flags[@]}" 2>&1 > /dev/null) == *"needs C++20"* ]]
}

exported() { nm --dynamic --defined-only --demangle --format=just-symbols "$prefix/lib/$1"; }

# Each name must be a C function, or in the namespace, and must appear in a public header.
check_exports() {
  set +x
  exported liborrery.so.0 | grep -vx ORRERY_0 > names
  (($(wc -l < names) > 50))
  while read -r name; do
    [[ $name =~ ^(orrery_[a-z_]+)@@ORRERY_0$ ||
      $name =~ ^orrery::(([A-Z][A-Za-z]+::)?~?[A-Za-z_]+)[^:].*@ORRERY_0$ ]] &&
      grep -rqw -- "${BASH_REMATCH[1]##*[:~]}" "$prefix/include" ||
      { echo "$name is exported, and is not in the interface" && exit 1; }
  done < names
  [[ $(exported libfabric/liborrery-fi.so) == fi_prov_ini ]]
  [[ -z $(exported orrery/liborrery-mpi.so | grep -vx 'mca_[a-z]*_orrery_component') ]]
}

check_mpi() {
  local over_orrery=("$prefix/bin/orrery" run --machines 2 --ranks-per-machine 2 --mpi-transport orrery --)
  [[ $("${over_orrery[@]}" printenv OMPI_MCA_opal_mca_base_component_path | sort -u) == "$prefix/lib/orrery:"* ]]
  FI_PROVIDER_PATH=$prefix/lib/libfabric fi_info -p orrery
  [[ $("${over_orrery[@]}" "$build/tests/mpi_ranks") == *"sum 6"* ]]
  [[ $(run "$build/tests/mpi_ranks") == *"sum 6"* ]]
  [[ $(run "$build/tests/window_random" 1 2) == *done* ]]
}

check_comma() {
  mv "$prefix" "$scratch/a,b"
  prefix=$scratch/a,b
  check_pkg_config
  check_cmake
}

check_colon() {
  mv "$prefix" "$scratch/a:b"
  prefix=$scratch/a:b
  [[ $(run "$build/tests/window_random" 1 2) == *done* ]]
  [[ $("$prefix/bin/orrery" run --machines 4 --mpi-transport orrery -- "$build/tests/mpi_ranks") == *"sum 6"* ]]
}

check_hosts() {
  mv "$prefix" "$scratch/it's here"
  prefix="$scratch/it's here"
  [[ $("$source/tests/launch/with_hosts.sh" 2 sh -c '"$0" run --ssh "ssh -F $SSH_FOLDER/ssh_config" --hosts n[1-2]:2 -- "$1"' \
    "$prefix/bin/orrery" "$build/tests/mpi_ranks" 2>&1) == *"MPI runs over Orrery"*"sum 6"* ]]
}

check_bench() {
  "$prefix/bin/orrery" bench burst --machines 2 --ranks-per-machine 1 --steps 1
}

check_deb() {
  cpack --config "$build/CPackConfig.cmake" -B package
  [[ $(dpkg-deb --field package/orrery_*.deb Depends) == *libsodium* ]]
  dpkg-deb --extract package/orrery_*.deb root
  prefix=$scratch/root/usr
  check_pkg_config
  check_mpi
}

"check_$check"
