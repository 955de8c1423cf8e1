#!/bin/bash
# Bug: A rank exposes memory of which one page is slow to come in, as in a file mapped from a busy server, or after swapping. A peer reads one
#   byte of it. All other ranks of the owner's machine stand still for as long as the fault lasts. After 3.5 s they kill their agent, lose
#   what it held, and get `agent_lost`. The case makes the page slow with userfaultfd, so it needs root.
# Promise: docs/api.md, "Any memory works for everything." docs/contract.md 5, "Between live, connected peers, a posted transfer finishes
#   within twice its wire time plus 50 ms". docs/contract.md, "Bad input from one rank or peer fails that party only."
# Cause: Exposing a region pins nothing, and looks at its two ends only (src/rank/api/endpoint.cpp:17-27). The agent's one control thread then makes
#   small copies itself, and sleeps in the rank's page fault (src/core/message/responder.cpp:157, src/ipc/rank_memory.cpp:40).
# Fix: Move such copies off the control thread. Not tried. In the control the page comes at once.
. "$(dirname "$0")/../../lib.sh"
native slowpage.cpp
job() { timeout 30 "$orrery" run --machines 2 --ranks-per-machine 2 --on-failure continue -- "$work/slowpage" "$1" 2>&1 | grep '^bystander'; }
control=$(job 0)
[[ $control == *"error none" ]] || cannot "the control failed, perhaps for want of userfaultfd: $control"
output=$(job 5000)
read -r _ _ worst _ <<< "$output"
[ -n "$worst" ] || cannot "the job failed"
[[ $output == *"error none" && $worst -lt 1000 ]] || broken "with a page that takes 5 s, $output"
held "with a page that takes 5 s, $output"
