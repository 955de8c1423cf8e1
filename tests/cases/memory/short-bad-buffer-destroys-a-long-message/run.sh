#!/usr/bin/env bash
# Bug: A receive of up to 8 KB, whose buffer has gone bad since the post, meets an eager message of over 8 KB while its rank computes. The receive fails with
#   `bad_buffer` and the message is gone, but its send succeeds. With a good buffer, that receive would have got only the message's start.
# Found by: the independent check of the core's promises, by a model.
# Kind: lost data
# Takes: a program's slip: a short buffer that goes bad after its post
# Promise: docs/api.md, Memory: such a receive may have used up "one of up to 8 KB, whose send has succeeded, or one that it had begun to fetch, whose send
#   fails with `cancelled`." (A59)
# Cause: src/core/match/deliveries.hpp: `Deliveries::is_tentative` goes by the shorter of the message and the buffer. So the message is released before the
#   progress thread has made the copy.
# Fix: Go by the message's length. Or let api.md say that the 8 KB are those that the receive would have stored.
# Seen: 10 of 10 runs, and the control in 0 of 5.
# With CONTROL=1 the buffer has 16 KB instead of 4, which is still too short.
. "$(dirname "$0")/../../lib.sh"
native ranks.cpp
output=$(timeout -k 3 30 "$orrery" run --machines 2 -- "$work/ranks" $((${CONTROL:-0} ? 16384 : 4096)) 2>&1 < /dev/null)
case $output in
  sound:*) held "$output" ;;
  lost:*) broken "a message of 32 KB was $output" ;;
esac
cannot "$output"
