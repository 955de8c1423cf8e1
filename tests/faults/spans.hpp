// Sets of times. Each is a list of spans that are in order and don't overlap.
#pragma once

#include <algorithm>
#include <vector>

#include "faults/record.hpp"

namespace orrery::faults {

/// The parts of `spans` that lie within `window`.
inline std::vector<Span> clip(const std::vector<Span>& spans, Span window) {
  std::vector<Span> parts;
  for (auto span = std::ranges::upper_bound(spans, window.start, {}, &Span::end);
       span != spans.end() && span->start < window.end; ++span) {
    parts.push_back({std::max(span->start, window.start), std::min(span->end, window.end)});
  }
  return parts;
}

/// Makes such a set of any spans.
inline std::vector<Span> unite(std::vector<Span> spans) {
  std::ranges::sort(spans, {}, &Span::start);
  std::vector<Span> united;
  for (const Span span : spans) {
    if (united.empty() || united.back().end < span.start) united.push_back(span);
    united.back().end = std::max(united.back().end, span.end);
  }
  return united;
}

inline Time length_of(const std::vector<Span>& spans) {
  Time sum = 0;
  for (const Span span : spans) sum += span.end - span.start;
  return sum;
}

}  // namespace orrery::faults
