#!/bin/bash
# Bug: An acknowledgement hands a message of over 8 KB that was set aside to a waiting wildcard, whose buffer was unmapped after its post.
#   If that copy is also slow, the wildcard fails with `bad_buffer`, and the message is gone, though its send has succeeded.
# Promise: docs/api.md: "A bad buffer gives `bad_buffer`, and takes no message."
# Cause: Later messages are matched before the copy's result is known. In the control the copy is quick.
# Fix: See journal/bugs/memory/held-up-bad-buffer-destroys-a-message.md.
. "$(dirname "$0")/../../lib.sh"
simulation case.cpp
verdict=$(timeout 90 "$work/case" ${CONTROL:+control}) || cannot "the program gave no verdict"
${verdict%%:*} "${verdict#*: }"
