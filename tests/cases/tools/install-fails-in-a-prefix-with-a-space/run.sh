#!/usr/bin/env bash
# Bug: `make install PREFIX="/some/my apps"` fails with CMake's usage text. The installed copy would work there.
# Promise: README.md: "any prefix, without root". (D5)
# Cause: Makefile, target install: $(PREFIX) is not quoted. The case runs only that recipe, not the build before it. With CONTROL=1 there is no space.
. "$(dirname "$0")/../../lib.sh"
prefix="$work/my apps"; [ -z "${CONTROL:-}" ] || prefix=$work/apps
make -C "$checkout" --old-file=product install PREFIX="$prefix" > "$work/log" 2>&1 || broken "make install failed: $(grep -m1 -i 'unknown\|error' "$work/log")"
"$prefix/bin/orrery" run -- true || broken "the installed copy does not work"
held "installed, and it runs"
