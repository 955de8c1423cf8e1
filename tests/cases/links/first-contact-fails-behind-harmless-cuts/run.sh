#!/bin/bash
# Bug: A path is cut for 0.4 s in every second, and is sound for the other 0.6 s. A first message fails after 4.4 s with "its machine cannot
#   be reached", and both ranks lose each other. In the simulation, cuts of 0.1 s do it too, and so do cuts of 1.1 to 1.3 s, with lulls of
#   0.6 to 0.8 s, on a link that is open already between machines that are no neighbours. Its seeds 8506204 and 8520849 with `--flaps` are
#   this.
# Promise: docs/contract.md 4: "A pause or cut of up to 2 s, or a connection reset between live peers, causes no error, loss or duplicate",
#   and only "Cuts with less than 0.5 s between them may count as one."
# Cause: An unanswered dial is repeated after 1, 2 and 4 s, and so is TCP's own SYN. Quicker tries are made only after the lease was suspect
#   (src/core/link/links.cpp:263-271), which short cuts never make it. The other end's request for a connection is ignored while a
#   dial is out (src/core/membership/detector.cpp:175). So every try can fall into a cut, though beats pass all the while, and the stall
#   limit gives the machine up.
# Fix: While a dial is unanswered, challenge the machine, and dial again when an echo shows that the path has been open since, and the TCP
#   connection still isn't established. A slow host then keeps its time for the handshake. The blunter cure of repeating every unanswered
#   dial after 300 ms while the lease is fresh was tried, and makes this case pass. With CONTROL=1 the ranks post in a lull.
. "$(dirname "$0")/../../lib.sh"
native contact.cpp
hosts 2
export STAGE=$work
await() { timeout ${2:-30} sh -c "until [ -e '$work/$1' ]; do sleep 0.005; done" || { cat "$work/log"; cannot "the job never reached '$1'"; }; }
for ((m = 0; m < 2; ++m)); do
  on $m timeout 100 "$orrery" run --machines 2 --machine-index $m --meet "$(address 0):7000" --on-failure continue \
    -- "$work/contact" ${CONTROL:+control} >> "$work/log" 2>&1 < /dev/null &
done
await ready0; await ready1
start=$(date +%s%3N)
at() { local left=$((start + $1 - $(date +%s%3N))); ((left <= 0)) || sleep "${left}e-3"; }
# The path is cut for 0.4 s in every second. The ranks post 0.1 s into the first cut.
for ((second = 0; second < 6; ++second)); do
  at $((second * 1000)); sever 0 1
  [ -n "${CONTROL:-}" ] || { at $((second * 1000 + 100)); touch "$work/go"; }
  at $((second * 1000 + 400)); heal
  touch "$work/go"
done
await done 80
cat "$work/log"
verdict=$(grep -m1 -E "^(held|broken|cannot): " "$work/log") || cannot "the program gave no verdict"
# The bug shows in about half of the rounds, so the case starts afresh until six have held.
round=${2:-1}
[[ $verdict == held* ]] && ((round < 6)) && { clean_up; exec bash "$0" "$checkout" $((round + 1)); }
${verdict%%:*} "${verdict#*: }"
