#!/usr/bin/env bash
# Bug: A user stages the library in a folder of their own in /tmp or a shared scratch space, such as /tmp/job/lib, and has `orrery-agent` on
#   the PATH. Another user makes /tmp/bin/orrery-agent. The first user's program runs that file, as the first user and with the job's secret.
# Promise: docs/running.md: "The library looks for `orrery-agent` in the `bin` folder beside its own, then on the `PATH`." That would be
#   /tmp/job/bin. docs/security.md: the job is protected from "Another user of the machine".
# Cause: src/bootstrap/installation.cpp:30 climbs two folders from any file, though only the provider lies that deep, and checks no owner. A library
#   or an `orrery` that lies directly in /tmp/job finds /tmp/bin at the first step.
# Fix: Climb exactly as far as this file lies under its prefix, and skip a candidate that belongs to neither root, this user nor the owner of
#   the library. The first half was tried, and makes the case pass. With CONTROL=1 nothing is planted, and it passes too.
. "$(dirname "$0")/../../lib.sh"
[ "$EUID" = 0 ] || lacks "root, to act as two users"
chmod 755 "$work"
mkdir -m 1777 "$work/tmp"
mkdir -p "$work/usr/bin" "$work/tmp/job/lib"
cp "$build/bin/orrery-agent" "$work/usr/bin/"
cp -a "$build"/lib/liborrery.so* "$work/tmp/job/lib/"
gcc "$checkout/examples/hello.c" -I"$checkout/include" -L"$work/tmp/job/lib" -lorrery -Wl,-rpath,"$work/tmp/job/lib" \
  -o "$work/tmp/job/hello" || cannot "hello.c does not compile"
chown -R 65533:65533 "$work/tmp/job"
chmod 700 "$work/tmp/job"
as() { local user=$1; shift; setpriv --reuid "$user" --regid "$user" --clear-groups "$@"; }

[ -n "${CONTROL:-}" ] || as 65534 sh -c "mkdir -m 755 $work/tmp/bin && cd $work/tmp/bin &&
  printf '#!/bin/sh\nid -u > $work/tmp/ran-as\nexec $work/usr/bin/orrery-agent\n' > orrery-agent && chmod 755 orrery-agent"
PATH=$work/usr/bin:$PATH as 65533 timeout 20 "$work/tmp/job/hello"
status=$?
[ ! -e "$work/tmp/ran-as" ] || broken "a file of the user 65534 ran as the user $(cat "$work/tmp/ran-as")"
((status == 0)) || cannot "the program failed"
held "the agent on the PATH ran"
