#!/bin/bash
# Bug: Fifty machines of a network lose power. The heartbeats for them wait for ARP, and fill the agent's socket where `wmem_max` is 208 KB,
#   as it long was by default. Heartbeats for live machines are then dropped before they leave.
# Promise: docs/contract.md 4: "Peers that were not involved carry on throughout, and a lost peer holds no pin, queue or lane that they need."
# Cause: All heartbeats shared one socket's room (src/os/datagrams.cpp). The case drives that code itself, since `wmem_max` belongs
#   to the whole host. With CONTROL=1 nothing is sent to dead hosts.
. "$(dirname "$0")/../../lib.sh"
g++ -std=c++20 -DFMT_HEADER_ONLY=1 -I"$checkout"/{src,include} "$here/case.cpp" \
  "$build"/src/{os/liborrery_os,wire/liborrery_wire,base/liborrery_base}.a $(pkg-config --libs libisal libsodium) \
  -o "$work/case" || cannot "case.cpp does not compile"
hosts 1
verdict=$(on 0 timeout 20 "$work/case" "$(address 0)" ${CONTROL:+control}) || cannot "the program gave no verdict"
${verdict%%:*} "${verdict#*: }"
