#include "faults/checker/outages.hpp"

#include <algorithm>

namespace orrery::faults {
namespace {

constexpr Time aftermath = 2 * second;

}  // namespace

Outages::Outages(std::vector<Span> spans) {
  std::ranges::sort(spans, {}, &Span::start);
  for (const Span span : spans) {
    if (spans_.empty() || span.start > spans_.back().end) spans_.push_back(span);
    spans_.back().end = std::max(spans_.back().end, span.end);
  }
}

Time Outages::next_start(Time time) const {
  const auto next = std::ranges::upper_bound(spans_, time, {}, &Span::end);
  return next == spans_.end() ? never : next->start;
}

Time Outages::longest_calm(Span span) const {
  Time longest = 0;
  for (const Span outage : spans_) {
    longest = std::max(longest, std::min(outage.start, span.end) - span.start);
    span.start = std::max(span.start, outage.end);
  }
  return std::max(longest, span.end - span.start);
}

std::vector<Span> outages_of(const std::vector<const Fault*>& faults, Time skew) {
  std::vector<Span> spans;
  for (const Fault* fault : faults) {
    if (fault->what == What::reset) continue;
    const bool of_a_process = fault->kills() && fault->what != What::kill_machine;
    spans.push_back({fault->start - skew, fault->end + (of_a_process ? 0 : aftermath) + skew});
  }
  return spans;
}

}  // namespace orrery::faults
