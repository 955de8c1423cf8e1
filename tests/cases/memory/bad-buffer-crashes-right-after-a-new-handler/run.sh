#!/usr/bin/env bash
# Bug: A program sends from a page, installs a handler for crashes, and at once sends from that page after it has gone bad. The handler runs.
# Found by: the author of the fix for a later handler, a model.
# Promise: docs/api.md: "A bad buffer gives `bad_buffer`". (A20)
# Cause: For a page that it has just used, a thread asks about the handlers only once in a tick. With CONTROL=1 the second send comes 20 ms later.
. "$(dirname "$0")/../../lib.sh"
native ranks.cpp
timeout -k 3 20 "$orrery" run -- "$work/ranks" < /dev/null
status=$?
((status != 70)) || broken "the program's handler saw the library's fault"
((status == 0)) || cannot "the job ended with $status"
held "each bad send was refused"
