#pragma once

#include <algorithm>
#include <cstddef>

namespace orrery::collective {

/// A half-open interval of bytes, positions or steps.
struct Range {
  std::size_t begin = 0;
  std::size_t end = 0;

  [[nodiscard]] std::size_t size() const { return end - begin; }
  [[nodiscard]] bool empty() const { return begin == end; }
  [[nodiscard]] bool contains(std::size_t index) const { return begin <= index && index < end; }

  [[nodiscard]] Range within(Range other) const {
    const std::size_t first = std::max(begin, other.begin);
    return {first, std::max(first, std::min(end, other.end))};
  }
  /// One of `count` shares that differ by at most one `unit`, of which the size is a multiple.
  [[nodiscard]] Range share(std::size_t index, std::size_t count, std::size_t unit = 1) const {
    const std::size_t units = size() / unit;
    return {begin + units * index / count * unit, begin + units * (index + 1) / count * unit};
  }
};

/// How many pieces of at most `piece` make up `length`. Even nothing is one piece.
constexpr std::size_t count_pieces(std::size_t length, std::size_t piece) {
  return length == 0 ? 1 : (length - 1) / piece + 1;
}

}  // namespace orrery::collective
