#!/usr/bin/env bash
# Bug: On Linux 5.3, a send on a path that drops large packets fails only after 15 s. old_info.c stands in for that kernel, and with CONTROL=1 is left out.
# Promise: Promise 4, on any kernel that `orrery doctor` accepts.
# Cause: TCP_INFO has the receiver's window only since Linux 5.4, and the missing field was read as a closed window.
. "$(dirname "$0")/../../lib.sh"
native block.cpp
gcc -O1 -shared -fPIC "$here/old_info.c" -o "$work/old_info.so" || cannot "old_info.c does not compile"
hosts 2
[ -n "${CONTROL:-}" ] || preload=$work/old_info.so
for m in 0 1; do
  on $m env LD_PRELOAD="${preload:-}" timeout -k 2 60 "$orrery" run --machines 2 --machine-index $m --meet "$(address 0):7000" \
    --on-failure continue -- "$work/block" "$work" > "$work/said$m" 2>&1 < /dev/null &
done
timeout 20 sh -c "until [ -e '$work/ready' ]; do sleep 0.01; done" || cannot "the job did not start: $(cat "$work"/said?)"
sever 0 1 "meta length > 1300"
touch "$work/faulty"
timeout 50 sh -c "until grep -q ' ms: ' '$work/said0'; do sleep 0.1; done" || cannot "the sender said nothing"
read -r took _ why < <(grep ' ms: ' "$work/said0")
((took <= 5000)) || broken "the send ended after $took ms: $why"
held "the send ended after $took ms: $why"
