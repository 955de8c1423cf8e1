#!/bin/bash
# Bug: A rank claims message 1 of a sender and then receives message 2 with the same tag. The sender is lost for a few seconds (stopped or cut off) and
#   resumes. Message 1 is now back in matching: an ordinary receive gets it, after message 2, and Claim::receive fails with the old loss although the
#   return has been acknowledged. So a receive succeeds out of order, with a message that had been promised to another caller.
# Promise: docs/contract.md 2: "Messages from one sender to one receiver with matching tag and context are matched in send order".
#   orrery.hpp, Group::claim: "no other receive can get the message afterwards". contract.md 1: acknowledged messages of a peer that resumes
#   "become receivable again, in order".
# Cause: Not traced. From outside, the loss puts a claimed message among those that are set aside, and the return puts it into the ordinary queue.
# Fix: Keep a claimed message with its claim across the loss. Claim::receive may fail while the peer is lost, and gets the message once the same
#   incarnation has resumed. Dropping the claim discards it at any time. Not tried. The control is a pause too short to be a loss.
. "$(dirname "$0")/../../lib.sh"
native claim.cpp

play() { timeout 40 "$orrery" run --machines 2 --ranks-per-machine 1 -- "$work/claim" "$1" 2>&1; }
control=$(play 1000)
grep -q "verdict: right" <<< "$control" || cannot "the control failed: $control"
output=$(play 5000)
case $output in
  *"verdict: right"*) held "$(grep claimed <<< "$output")" ;;
  *"verdict: strayed"*) broken "a claimed message went to another receive, out of order: $(grep claimed <<< "$output")" ;;
  *"verdict: lost"*) broken "a confirmed message of a sender that resumed was lost: $(grep claimed <<< "$output")" ;;
esac
cannot "$output"
