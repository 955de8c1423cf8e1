#!/usr/bin/env bash
# Bug: Before Linux 6.11, and so on Debian 12's own kernel, a swap of 400 KB takes about eight times as long with 5,000 mappings.
# Promise: The time of a message hardly depends on how many mappings its process has. Programs with many libraries, threads or large arrays have thousands.
# Cause: Each post of over 256 KB read all of /proc/self/maps, to see that its buffer had the right.
# no_query.c stands in for such a kernel. With CONTROL=1 it is left out, and the case passes from Linux 6.11.
. "$(dirname "$0")/../../lib.sh"
native swap.cpp
gcc -O1 -shared -fPIC "$here/no_query.c" -o "$work/no_query.so" || cannot "no_query.c does not compile"
[ -n "${CONTROL:-}" ] || preload=$work/no_query.so
for memory in heap allocator; do
  read -r _ few many < <(LD_PRELOAD=${preload:-} timeout -k 5 60 "$orrery" run --machines 2 -- "$work/swap" $memory 2>&1 < /dev/null | grep '^took')
  [ -n "${many:-}" ] || cannot "the job failed"
  echo "$memory: $few us, and then $many us"
  ((many < 3 * few)) || broken "a swap of 400 KB from the $memory took $few us, and $many us with 5,000 more mappings"
done
held "a swap of 400 KB took less than three times as long with 5,000 more mappings"
