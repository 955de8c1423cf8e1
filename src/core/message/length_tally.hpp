// Roughly how long the small messages are that wait for one link.
#pragma once

#include <algorithm>
#include <array>
#include <span>

#include "core/message/selector.hpp"

namespace orrery::core {

class LengthTally {
 public:
  /// Leaving a shorter payload behind would save little of the stream.
  static constexpr std::uint64_t step = 256;

  void add(std::uint64_t length) { ++counts_.at(class_of(length)); }
  void remove(std::uint64_t length) { --counts_.at(class_of(length)); }
  /// By so much that a flood of this length would make it late.
  [[nodiscard]] bool has_shorter_than(std::uint64_t length) const {
    return std::ranges::any_of(std::span{counts_}.first((2 * class_of(length) + 2) / 3),
                               [](std::uint32_t count) { return count > 0; });
  }

 private:
  static std::size_t class_of(std::uint64_t length) {
    return std::min(length, always_eager_limit) / step;
  }

  std::array<std::uint32_t, always_eager_limit / step + 1> counts_{};
};

}  // namespace orrery::core
