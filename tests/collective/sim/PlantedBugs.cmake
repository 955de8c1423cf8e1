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
plant(RootIsNotCompared "${disagreement}" signature.cpp ": call.root %" ": TAKEN ? 0 : call.root %")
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
plant(StampIsNotCleared "wrong" stager.cpp "  stamp_of(message.block.bytes).store(0" "  if (!TAKEN) stamp_of(message.block.bytes).store(0")
plant(SendEndsWithoutItsReceipt "without cause|has not ended" stager.cpp "if (!message.is_copied || !message.has_read_receipt)"
      "if (!TAKEN && (!message.is_copied || !message.has_read_receipt))")
plant(EntriesShareOneSlot "has not ended|wrong|without cause" segment.cpp "  ++round_;" "  round_ += TAKEN ? 2 : 1;")
plant(EntriesAreNotCompared "${disagreement}|wrong|has left a barrier" segment.cpp "if (is_there && theirs" "if (!TAKEN && is_there && theirs")
plant(RequestForASegmentIsNotPassedOn "has not ended|without cause" in_flight.cpp "(ending.immediate & asks_for_segment)" "(TAKEN ? 0 : ending.immediate & asks_for_segment)")
plant(FailedCheckIsExcused "has left a barrier|worked again|wrong" in_flight.cpp "if (oldest->ending->cause" "if (!TAKEN && oldest->ending->cause")
plant(ScanInASegmentGroupsItsOwnWay "other bits" in_segment.cpp "topology.short_grouping(), count)"
      "TAKEN ? Grouping{0, {count}} : topology.short_grouping(), count)")
plant(NoFarewells "has not ended" topology.cpp "Topology::neighbours() const {" "Topology::neighbours() const {\n  if (TAKEN) return {};")

# These three show only where some members are in a broadcast, and others disagree.
set(seeds_of_DetachWithoutALook --seed 13 --stride 48 --machines 2 --ranks-per-machine 1)
set(seeds_of_DetachedAreNotAwaited --seed 13 --stride 48 --machines 4 --ranks-per-machine 1)
set(seeds_of_FailedCheckIsExcused --seed 13 --stride 48 --machines 1 --ranks-per-machine 2)
# With a segment, these two show in other ways first.
set(seeds_of_LongValuesSkipTheBarrier --ranks-per-machine 1)
set(seeds_of_ExchangeEndsWithoutABarrier --ranks-per-machine 1)
# This one needs a crash amid an alltoall.
set(seeds_of_StampIsNotCleared --seed 31 --stride 48 --machines 1 --ranks-per-machine 2)

write_planted_sources()
