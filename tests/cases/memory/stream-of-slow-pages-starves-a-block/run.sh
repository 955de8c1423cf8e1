#!/bin/bash
# Bug: A peer keeps eight small reads in flight to pages of a rank that each take 20 ms to come in. A block of 1 MB of that rank's resident memory, for another rank,
#   then waits for seconds, and often until the reads stop, though every page comes.
# Promise: 5 (B13, C33). The known issue allows a stuck page's time and 100 ms.
# Cause: Server::serve refuses each fetch that finds the source held up, and remembers nothing. The puller asks again only at a tick (Puller::wake_resting), while each
#   answer sends the reads that were put off again at once (Outbox::take_up). So they win every gap between two holdups. With CONTROL=1 no page is slow.
. "$(dirname "$0")/../../lib.sh"
native case.cpp
timeout 60 "$orrery" run --pmix off --machines 2 --ranks-per-machine 2 -- "$work/case" > "$work/log" 2>&1 < /dev/null
read -r _ took < <(grep '^result:' "$work/log") || { cat "$work/log"; cannot "the program gave no result"; }
((${took%.*} < 2)) || broken "a block of 1 MB took $took s beside pages of 20 ms"
held "the slowest block took $took s"
