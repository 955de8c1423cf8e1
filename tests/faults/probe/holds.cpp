#include "faults/probe/holds.hpp"

#include <ranges>

#include "faults/spans.hpp"

namespace orrery::faults {

void HoldFinder::add_stall(int core, Span stall) {
  cores_[core].stalls.push_back(stall);
}

void HoldFinder::add(const Scheduling& event) {
  using What = Scheduling::What;
  Thread& thread = threads_[event.thread];
  if (event.time < thread.last_event) return;
  // A thread that turns up on another core was moved at a time that nobody saw.
  const bool stayed = event.what == What::moved || event.core == thread.core;
  const auto core = cores_.find(thread.core);
  if (thread.ready && stayed && core != cores_.end()) {
    core->second.stays.push_back({event.thread, {thread.last_event, event.time}});
  }
  if (event.process != 0) thread.process = event.process;
  if (event.what != What::moved) thread.ready = event.what != What::sleeps;
  thread.core = event.core;
  thread.last_event = event.time;
}

void HoldFinder::forget_threads() {
  for (auto& [number, thread] : threads_) thread.ready = false;
}

std::vector<Hold> HoldFinder::take(int core, Time known_until) {
  auto& [stalls, stays] = cores_[core];
  const auto is_known = [&](const Stay& stay) { return stay.span.end <= known_until; };
  std::vector<Hold> holds;
  for (const Stay& stay : stays | std::views::filter(is_known)) {
    for (const Span part : clip(stalls, stay.span)) {
      holds.push_back({threads_[stay.thread].process, part});
    }
  }
  std::erase_if(stays, is_known);
  return holds;
}

}  // namespace orrery::faults
