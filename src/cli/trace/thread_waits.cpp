// Works out when a process was waiting, from the waits of its threads at all of its endpoints.
#include "cli/trace/recording.hpp"

#include <algorithm>

namespace orrery::cli {
namespace {

constexpr std::int64_t longest_gap_nanoseconds = 200'000;

std::vector<TracedWait> join_turns(std::vector<TracedWait> turns) {
  std::ranges::sort(turns, {}, &TracedWait::start);
  std::vector<TracedWait> waits;
  for (TracedWait turn : turns) {
    if (!waits.empty() && waits.back().has_timed_out &&
        turn.start - waits.back().end <= longest_gap_nanoseconds) {
      turn.start = waits.back().start;
      if (!turn.transfer) turn.transfer = waits.back().transfer;
      waits.pop_back();
    }
    waits.push_back(turn);
  }
  return waits;
}

}  // namespace

std::vector<TracedWait> waits_of_process(const std::map<std::uint32_t, TracedThread>& threads) {
  std::vector<TracedWait> of_markers;
  std::vector<TracedWait> of_others;
  for (const auto& [id, thread] : threads) {
    for (const TracedWait& wait : join_turns(thread.waits)) {
      if (thread.marks_steps) {
        of_markers.push_back(wait);
      } else if (wait.transfer && !wait.has_timed_out) {
        of_others.push_back(wait);
      }
    }
  }
  std::vector<TracedWait> waits = std::move(of_markers.empty() ? of_others : of_markers);
  std::ranges::sort(waits, {}, &TracedWait::start);
  return waits;
}

}  // namespace orrery::cli
