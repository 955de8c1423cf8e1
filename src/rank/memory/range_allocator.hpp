#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>

namespace orrery::rank {

/// Hands out parts of the numbers below a capacity, by best fit.
class RangeAllocator {
 public:
  struct Range {
    std::uint64_t start = 0;
    std::uint64_t end = 0;
  };

  explicit RangeAllocator(std::uint64_t capacity) { insert({0, capacity}); }

  /// The start of a range of `length`, which must not be zero.
  std::optional<std::uint64_t> take(std::uint64_t length, std::uint64_t alignment);
  /// Returns the whole free range that `range` has become a part of.
  Range give_back(Range range);

 private:
  void insert(Range range);
  void erase(Range range);

  std::map<std::uint64_t, std::uint64_t> end_by_start_;
  std::set<std::pair<std::uint64_t, std::uint64_t>> lengths_and_starts_;
  decltype(end_by_start_)::node_type spare_by_start_;
  decltype(lengths_and_starts_)::node_type spare_by_length_;
};

}  // namespace orrery::rank
