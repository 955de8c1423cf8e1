#include "core/collective/runner.hpp"

#include <cstring>

namespace orrery::collective {
namespace {

/// Picks the value whose bytes come first in order. `state` points to the width of one.
void pick_each(const void* lower, const void* upper, void* result, std::size_t count, void* state) {
  const std::size_t width = *static_cast<const std::size_t*>(state);
  for (std::size_t offset = 0; offset < count * width; offset += width) {
    const std::byte* left = static_cast<const std::byte*>(lower) + offset;
    const std::byte* right = static_cast<const std::byte*>(upper) + offset;
    std::memmove(static_cast<std::byte*>(result) + offset,
                 std::memcmp(left, right, width) <= 0 ? left : right, width);
  }
}

}  // namespace

void Runner::plan(const Call& call, const Topology& topology) {
  collective::plan(call, topology, by_messages_, tuning_);
  in_segment_.steps.clear();
  // The lists are not kept, so what rests on them can't be planned later.
  const bool has_common_list = call.kind == Kind::allgather || call.kind == Kind::reduce_scatter;
  if (call.varies && has_common_list && topology.suits_segment())
    is_whole_in_segment_ = plan_in_segment(call, topology, in_segment_, tuning_);
  call_ = call;
  call_.input_parts = call_.output_parts = {};
  topology_ = &topology;
}

void Runner::start(const Arguments& arguments) {
  arguments_ = arguments;
  is_levelling_ = false;
  begin_call();
}

bool Runner::begin_levelling() {
  if (!messages_.do_modes_differ() || std::exchange(is_levelling_, true)) return false;
  arguments_.input = arguments_.output;
  arguments_.reducer = {pick_each, &call_.width, call_.width};
  begin_call();
  return true;
}

void Runner::begin_call() {
  const bool waits_for_all = by_messages_.send_end != SendEnd::arrived;
  Segment* segment = waits_for_all ? memory_.segment() : nullptr;
  if (segment == nullptr) {
    begin_by_messages();
    if (waits_for_all && topology_->suits_segment() && memory_.wants_segment())
      messages_.ask_for_segment();
    return;
  }
  if (in_segment_.steps.empty())
    is_whole_in_segment_ = plan_in_segment(call_, *topology_, in_segment_, tuning_);
  begin(Phase::in_segment, in_segment_, arguments_.input, arguments_.output);
  messages_.begin_round(*segment);
}

void Runner::begin(Phase phase, const Schedule& schedule, const std::byte* from, std::byte* to) {
  phase_ = phase;
  messages_.reset(by_messages_.signature, schedule.slot_count);
  executor_.start(schedule, {from, to, memory_.scratch(schedule.scratch_bytes)},
                  arguments_.reducer);
}

void Runner::begin_by_messages() {
  if (call_.kind != Kind::sparse_exchange)
    return begin(Phase::by_messages, by_messages_, arguments_.input, arguments_.output);
  phase_ = Phase::by_messages;
  messages_.reset(by_messages_.signature, by_messages_.slot_count + SparseExchange::extra_slots);
  exchange_.start(by_messages_, arguments_.parcels, *arguments_.store);
}

void Runner::begin_setting_up() {
  plan_among_neighbours(sizeof(RegionPlace), *topology_, setting_up_);
  places_.resize(topology_->beside().size());
  own_place_ = memory_.offer_region();
  begin(Phase::setting_up, setting_up_, bytes_of(own_place_).data(),
        std::as_writable_bytes(std::span{places_}).data());
}

Progress Runner::advance() {
  if (phase_ == Phase::in_segment) return advance_in_segment();
  return phase_ == Phase::by_messages ? advance_by_messages() : advance_setting_up();
}

Progress Runner::advance_in_segment() {
  Segment& segment = *memory_.segment();
  const Progress progress = executor_.advance();
  if (progress == Progress::finished) {
    segment.finish_round();
    if (is_whole_in_segment_) return begin_levelling() ? advance() : progress;
  } else if (messages_.has_lost_segment()) {
    memory_.withdraw_region();
  } else {
    return progress;
  }
  begin_by_messages();
  return advance_by_messages();
}

/// The request may come from another machine, though the members of this one have their segment.
Progress Runner::advance_by_messages() {
  const Progress progress =
      call_.kind == Kind::sparse_exchange ? exchange_.advance() : executor_.advance();
  if (progress == Progress::finished && begin_levelling()) return advance();
  if (progress != Progress::finished || !messages_.is_asked_for_segment() ||
      !topology_->suits_segment() || memory_.segment() != nullptr) {
    return progress;
  }
  begin_setting_up();
  return advance_setting_up();
}

Progress Runner::advance_setting_up() {
  const Progress progress = executor_.advance();
  if (progress != Progress::finished) return progress;
  std::ranges::all_of(places_, &RegionPlace::stamp) ? memory_.make_segment(places_)
                                                    : memory_.withdraw_region();
  phase_ = Phase::by_messages;
  return progress;
}

bool Runner::withdraw() {
  if (Segment* segment = memory_.segment()) segment->finish_for_good();
  phase_ = Phase::by_messages;
  return messages_.withdraw_all();
}

}  // namespace orrery::collective
