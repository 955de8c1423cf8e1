#!/usr/bin/env bash
# Bug: Programs that are started by hand with one ORRERY_SECRET find their agent under a name that is the same at every run. Another user
#   reads it in /proc/net/unix during one run, and takes it afterwards. From then on `Endpoint::open` fails for that secret on that host.
#   Nothing leaks, and the error names the other user.
# Promise: docs/security.md lists "Another user of the machine" as kept out. src/bootstrap/placement.cpp:73 says that the name is "not to be
#   guessed without the secret".
# Cause: src/bootstrap/placement.cpp:74-99. Abstract names are public and have no owner, and the election knows only one name.
# Fix: Meet in a folder of mode 700, or go on to the next name of a sequence when another user holds one. Not tried. With CONTROL=1 nobody
#   squats, and the case passes.
. "$(dirname "$0")/../../lib.sh"
native open.cpp
hosts 1
on 0 timeout 20 "$work/open" 1 > /dev/null &
# Prints the type and the name of the first socket that listens under an abstract name.
listener() { on 0 awk '$4 == "00010000" && $8 ~ /^@/ { print $5 + 0, substr($8, 2); exit }' /proc/net/unix; }
for _ in {1..100}; do read -r kind name < <(listener) && break; sleep 0.02; done
wait $! || cannot "the first run failed"
for _ in {1..100}; do [ -z "$(processes_on 0)" ] && break; sleep 0.05; done

if [ -z "${CONTROL:-}" ] && [ -n "$name" ]; then
  on 0 timeout 30 setpriv --reuid 65534 --regid 65534 --clear-groups /usr/bin/python3 -c "
import socket, time
squat = socket.socket(socket.AF_UNIX, $kind)
squat.bind('\0$name')
squat.listen(1000)
time.sleep(30)" &
  for _ in {1..100}; do on 0 grep -qF "$name" /proc/net/unix && break; sleep 0.05; done
fi
on 0 timeout 25 "$work/open" 0 || broken "1 of 1 later runs could not open an endpoint"
held "the endpoint opened"
