#!/bin/bash
# Bug: A tenth of a job of 500 machines is cut off after its ranks have announced blocks to one rank, which then posts the receives. A
#   message of 300 KB from a machine that is NOT cut off then takes 98 ms at 25 Gbit/s, with a bound of 60, and each further silent
#   machine adds 1 ms. Without the cut it is on time. On a link of 10 ms, eight silent machines are enough. docs/limits.md doesn't list
#   this. The simulation's seed 1036009 with `--stops` shows the same at the sending port. This case runs on the simulation.
# Promise: docs/contract.md 4: "Peers that were not involved carry on throughout, and a lost peer holds no pin, queue or lane that they
#   need", and 5: "twice its wire time plus 50 ms".
# Cause: Each silent source takes its turn at the port's window, and holds its part for 25 ms and four round trips
#   (PortWindow::expire, src/core/pacing/fair_share.cpp:18). A live source has no room meanwhile (line 36), and then queues behind the
#   silent ones that have had no turn yet.
# Fix: In Intake::may_ask, let a source with nothing under way always ask for one slice. That was tried, makes this case pass with 1.3 ms,
#   and passes tests/progress. It costs a longer queue when hundreds of live senders start at once, so it could be limited to the time
#   after a holder has expired. The same change at the sending port fails Deadline.OneSenderStartsBlocksToManyReceiversAtOnce.
. "$(dirname "$0")/../../lib.sh"
simulation scenario.cpp
verdict=$(timeout 90 "$work/scenario") || cannot "the scenario did not end well"
echo "$verdict"
# Any words after the figure are a violation.
! grep -q "^control.*of the bound\. ." <<< "$verdict" || cannot "a control failed"
late=$(grep -m1 "of the bound\. ." <<< "$verdict") && broken "$late"
held "every transfer was within its bound"
