#!/usr/bin/env bash
# Bug: What is left of atomics-through-two-agents-lose-updates. Atomics on a word of an Allocation still lose updates if only one of its two
#   agents maps the arena. Here the host's shared agent doesn't, as another program has started it under `ulimit -v` of 8 GB. All succeed.
# Found by: the independent test of the fixes to collectives and atomics, by a model.
# Kind: wrong answer
# Takes: an unusual setting (two agents, of which one has a limit on its address space)
# Promise: docs/contract.md 3: "Atomics are atomic among Orrery's atomics, local or remote" (C16).
# Cause: In CopyExecutor::update (src/agent/copy_executor.cpp), an agent with a view uses the processor's atomics and takes no lock. One
#   without a view reads and writes under a lock that the first ignores. Sessions::map_if_it_fits (src/agent/sessions.cpp) decides for each
#   agent alone. With no limit, a second mapping of the Allocation's page, from mremap, lost updates too, in 1 run of 1.
# Fix: An agent without a view maps that one page of the arena and uses the processor's atomics, or else all agents of a process lock.
# Seen: 10 of 10 runs, and the control in 0 of 3. With CONTROL=1 there is no limit.
# shellcheck source=tests/cases/lib.sh
. "$(dirname "$0")/../../lib.sh"
native case.cpp
hosts 1
(
  [ -n "${CONTROL:-}" ] || ulimit -v 8000000
  on 0 "$work/case" stay
) > "$work/first" 2>&1 < /dev/null &
for _ in {1..100}; do grep -qs ^open "$work/first" || sleep 0.1; done
grep -q ^open "$work/first" || cannot "the first program did not start"
for _ in 1 2; do
  on 0 timeout 40 "$work/case" > "$work/out" 2>&1 < /dev/null
  read -r _ counted _ made < <(grep '^counted' "$work/out") || cannot "the program failed: $(tail -n 1 "$work/out")"
  [ "$counted" = "$made" ] || broken "$made additions of 1 succeeded, and the counter is $counted"
done
held "the counter was right twice"
