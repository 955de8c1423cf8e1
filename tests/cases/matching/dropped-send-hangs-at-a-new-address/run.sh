#!/bin/bash
# Bug: A machine's agent is replaced during a harmless cut, and rank 0 is given the address of a new endpoint there by other means. It posts a
#   large send, waits 100 ms, and drops the request. The destructor never returns, though the cut heals after 1.5 s and everybody is alive.
# Promise: orrery.hpp: "Dropping an unfinished request cancels it" (A15). docs/contract.md 4: "It never hangs".
# Cause: The Resolver holds the send, so its record's place is `elsewhere` and Engine::execute(CancelCommand) (src/core/commands.cpp) forgets
#   the abandonment. The send starts when the agent is met, and waits for a receive. With CONTROL=1 the send is posted after the cut.
. "$(dirname "$0")/../../lib.sh"
native drop.cpp
cd "$work"
hosts 2
for m in 0 1; do
  on $m "$orrery" run --machines 2 --machine-index $m --meet "$(address 0):7000" --on-failure continue -- ./drop >> log 2>&1 < /dev/null &
done
for _ in {1..200}; do [ -s agent-0 -a -s agent-1 ] && break; sleep 0.05; done
[ -s agent-1 ] || cannot "the job did not start"
sleep 0.5
sever 0 1
kill -KILL "$(cat agent-1)"
sleep 1.5
heal
for _ in {1..150}; do grep -q ^dropped log && break; sleep 0.1; done
cat log
grep -q "dropping after: timed_out" log || cannot "the send was not waiting"
grep -q ^dropped log || broken "dropping a send still blocked 15 s after the cut had healed"
held "the request was dropped"
