#!/usr/bin/env bash
# Bug: A CMake project finds Orrery by pkg_check_modules, and has an `-Xlinker` option of its own. It doesn't link: "unrecognized command-line option -rpath=".
# Promise: README.md: pkg-config and CMake find the installed library. (D5)
# Cause: Since 6b739ba orrery.pc says `-Xlinker -rpath=DIR` for every prefix, and CMake drops the repeated `-Xlinker`. With CONTROL=1 the installed file gets
#   the earlier `-Wl,-rpath,DIR` back.
. "$(dirname "$0")/../../lib.sh"
cmake --install "$build" --prefix "$work/prefix" > /dev/null || cannot "the install failed"
file=$(find "$work/prefix" -name orrery.pc)
[ -z "${CONTROL:-}" ] || sed -i 's/--for-linker=-rpath=/-Wl,-rpath,/' "$file"
echo 'int main(void) { return 0; }' > "$work/app.c"
cat > "$work/CMakeLists.txt" << 'END'
cmake_minimum_required(VERSION 3.18)
project(app C)
find_package(PkgConfig)
pkg_check_modules(ORRERY REQUIRED IMPORTED_TARGET orrery)
add_executable(app app.c)
target_link_libraries(app PkgConfig::ORRERY)
target_link_options(app PRIVATE -Xlinker --as-needed)
END
PKG_CONFIG_PATH=${file%/*} cmake -S "$work" -B "$work/build" > /dev/null || cannot "CMake failed"
cmake --build "$work/build" > "$work/log" 2>&1 || broken "$(grep -m 1 error "$work/log" | cut -c 1-70)"
held "the program linked"
