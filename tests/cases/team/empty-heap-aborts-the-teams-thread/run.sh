#!/usr/bin/env bash
# Bug: Under `ulimit -d`, a team's ranks fill a cache until malloc refuses, and free it 0.3 s later. They handle that, and make no call meanwhile. Yet they die
#   with "terminate called after throwing an instance of 'std::bad_alloc'". As all ranks run the same code, several often die together, and then the team ends
#   and its checkpoints are gone. `ulimit -v` does the same with MALLOC_ARENA_MAX=1.
# Found by: the independent test of the operator's tools, by a model.
# Kind: crash
# Takes: a limit on memory, which the program reaches for a moment
# Promise: docs/limits.md, An empty heap: "A call that finds no memory fails with `system`", and a rank waits "until there is memory again". docs/memory.md, When
#   the heap is empty. docs/from-mpi.md: "nothing aborts".
# Cause: Driver::run in src/team/driver.cpp polls the protocol with no handler for std::bad_alloc. Only the calls of the application go through within_memory.
#   With CONTROL=1 the cache stops short of the limit.
. "$(dirname "$0")/../../lib.sh"
native ranks.cpp
# With the C library's default it takes some luck, as the team's thread has a heap of its own.
for heaps in "" MALLOC_ARENA_MAX=1 MALLOC_ARENA_MAX=1; do
  env $heaps timeout 18 "$orrery" run --pmix off --on-failure recover --machines 3 --ranks-per-machine 2 -- \
    bash -c 'ulimit -d 300000; exec "$0"' "$work/ranks" > "$work/log" 2>&1 < /dev/null
  status=$?
  head -20 "$work/log"
  ! grep -q 'SIGABRT' "$work/log" || broken "$(grep -c SIGABRT "$work/log") ranks were aborted by the library${heaps:+ under $heaps}, and the job ended with $status"
  ((status == 0)) || cannot "the job ended with $status"
done
held "no rank was aborted"
