// Hands out memory that it has been given, and needs none of its own.
#pragma once

#include "base/bytes.hpp"

namespace orrery {

/// The holes lie in address order, each with its link inside it, and neighbours are joined. A call
/// walks them, so this is only for when nothing better can be had.
class HoleList {
 public:
  static constexpr std::size_t room_unit = 512 * kibibyte;

  /// From the first hole that fits, aligned as for `operator new`. Null if none does.
  void* take(std::size_t bytes);
  /// For what was taken, or for new memory whose start and length are aligned like that.
  void add(ByteSpan memory);
  /// It counts only whole units within each hole, so it doesn't promise what is fragmented.
  [[nodiscard]] std::size_t room() const { return room_; }

 private:
  struct alignas(std::max_align_t) Hole {
    Hole* next = nullptr;
    std::size_t bytes = 0;

    std::byte* start() { return reinterpret_cast<std::byte*>(this); }
    std::byte* end() { return start() + bytes; }
  };

  static std::size_t footprint(std::size_t bytes);
  void resize(Hole& hole, std::size_t bytes);
  void join_with_next(Hole& hole);

  Hole* first_ = nullptr;
  std::size_t room_ = 0;
};

}  // namespace orrery
