// Stretches of one process's memory.
#pragma once

#include <algorithm>
#include <map>

#include "wire/identity.hpp"

namespace orrery::core {

class ExtentSet {
 public:
  void add(wire::Extent extent) {
    if (extent.length == 0) return;
    std::uint64_t start = extent.address;
    std::uint64_t end = start + extent.length;
    auto next = ends_.upper_bound(start);
    if (next != ends_.begin() && std::prev(next)->second >= start) start = (--next)->first;
    for (; next != ends_.end() && next->first <= end; next = ends_.erase(next))
      end = std::max(end, next->second);
    ends_[start] = end;
  }

  [[nodiscard]] bool overlaps(wire::Extent extent) const {
    const auto after = ends_.lower_bound(extent.address + extent.length);
    return extent.length > 0 && after != ends_.begin() && std::prev(after)->second > extent.address;
  }
  [[nodiscard]] bool shares_a_page_with(wire::Extent extent) const {
    const std::uint64_t lead = extent.address % page_bytes;
    return overlaps({extent.address - lead, round_up(lead + extent.length, page_bytes)});
  }

 private:
  std::map<std::uint64_t, std::uint64_t> ends_;  ///< By their starts. None touches another.
};

}  // namespace orrery::core
