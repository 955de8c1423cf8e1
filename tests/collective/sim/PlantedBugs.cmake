# Bugs in the schedules and the executor, each with the words in which the simulation must report it.

include(${PROJECT_SOURCE_DIR}/cmake/Plant.cmake)
set(planted_folder src/core/collective)
set(planted_header collective/sim/planted_bug.hpp)

set(disagreement "has not ended|the disagreement|wrong block")
plant(MachinesSetTheOrder "wrong total" plan.cpp "if (needs_rank_order &&" "if (!TAKEN && needs_rank_order &&")
plant(LongValuesSkipTheBarrier "${disagreement}" plan.cpp "if (is_long || order.is_flat())"
      "if (TAKEN && is_long) return reduce_long(builder, order.topology());\n  if (is_long || order.is_flat())")
plant(ResultBeforeTheSendsEnd "changed while it was being sent" plan.cpp
      "  builder.await_all();\n  builder.copy(" "  if (!TAKEN) builder.await_all();\n  builder.copy(")
plant(RootIsNotCompared "${disagreement}" signature.cpp "root = call.root %" "root = TAKEN ? 0 : call.root %")
plant(NeighboursAreNotGreeted "${disagreement}" builder.cpp "    receive(neighbour, {}, 0);"
      "    if (TAKEN) return;\n    receive(neighbour, {}, 0);")
plant(DetachWithoutALook "${disagreement}" in_flight.cpp "  if (!transport_.detach(slot, signature_))"
      "  if (TAKEN) transport_.release(slot);\n  else if (!transport_.detach(slot, signature_))")
plant(DetachedAreNotAwaited "has left a barrier|worked again|wrong" executor.cpp "settle(length)" "settle(TAKEN ? 99 : length)")
plant(FailureLeavesItsMessages "in flight" in_flight.cpp "all &= withdraw(slot)" "all &= (TAKEN && slot > 0) || withdraw(slot)")
plant(OwnValuesComeFirst "other bits" recursive_multiplying.cpp
      "    ascent.last = ascent.totals[index];"
      "    if (TAKEN && builder.call.kind == Kind::allreduce && builder.call.commutative) {
      builder.copy(ascent.totals[index], ascent.totals[index] + stage.self * length, length);
      builder.copy(ascent.last, ascent.totals[index], length);
    }
    ascent.last = ascent.totals[index];")
plant(SegmentsShareTheirScratch "wrong total|changed while it was being sent" rabenseifner.cpp
      "meeting.segment % phases_" "meeting.segment % (TAKEN ? 1 : phases_)")
plant(ExchangeEndsWithoutABarrier "wrong parcels" sparse_exchange.cpp
      "second = executor_.advance()" "second = TAKEN ? Progress::finished : executor_.advance()")
plant(ExchangeBeginsWithoutABarrier "wrong parcels|${disagreement}" sparse_exchange.cpp
      "first = executor_.advance()" "first = TAKEN ? Progress::finished : executor_.advance()")
plant(NoFarewells "has not ended" topology.cpp "  std::vector<int> found;" "  std::vector<int> found;\n  if (TAKEN) return found;")

# These two show only where some members are in a broadcast, and others disagree.
set(seeds_of_DetachWithoutALook --seed 13 --stride 48 --machines 2 --ranks-per-machine 1)
set(seeds_of_DetachedAreNotAwaited --seed 13 --stride 48 --machines 4 --ranks-per-machine 1)

write_planted_sources()
