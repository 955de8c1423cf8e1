// Hands out memory that it has been given, and needs none of its own.
#pragma once

#include <algorithm>
#include <functional>
#include <new>

#include "base/bytes.hpp"

namespace orrery {

/// The holes lie in address order, each with its link inside it, and neighbours are joined. A call
/// walks them, so this is only for when nothing better can be had.
class HoleList {
 public:
  static constexpr std::size_t room_unit = 512 * kibibyte;

  /// From the first hole that fits, aligned as for `operator new`. Null if none does.
  void* take(std::size_t bytes) {
    bytes = footprint(bytes);
    for (Hole** link = &first_; *link != nullptr; link = &(*link)->next) {
      Hole& hole = **link;
      if (hole.bytes < bytes) continue;
      resize(hole, hole.bytes - bytes);
      if (hole.bytes == 0) *link = hole.next;
      return hole.end();
    }
    return nullptr;
  }

  /// For what was taken, or for new memory whose start and length are aligned like that.
  void add(ByteSpan memory) {
    Hole* before = nullptr;
    Hole** link = &first_;
    for (; *link != nullptr && std::less{}((*link)->start(), memory.data()); link = &before->next)
      before = *link;
    *link = ::new (memory.data()) Hole{.next = *link};
    resize(**link, footprint(memory.size()));
    join_with_next(**link);
    if (before != nullptr) join_with_next(*before);
  }

  /// It counts only whole units within each hole, so it doesn't promise what is fragmented.
  [[nodiscard]] std::size_t room() const { return room_; }

 private:
  struct alignas(std::max_align_t) Hole {
    Hole* next = nullptr;
    std::size_t bytes = 0;

    std::byte* start() { return reinterpret_cast<std::byte*>(this); }
    std::byte* end() { return start() + bytes; }
  };

  static std::size_t footprint(std::size_t bytes) {
    return round_up(std::max<std::size_t>(bytes, 1), sizeof(Hole));
  }

  void resize(Hole& hole, std::size_t bytes) {
    room_ += (bytes / room_unit - hole.bytes / room_unit) * room_unit;
    hole.bytes = bytes;
  }

  void join_with_next(Hole& hole) {
    if (hole.next == nullptr || hole.next->start() != hole.end()) return;
    Hole& next = *hole.next;
    resize(hole, hole.bytes + next.bytes);
    resize(next, 0);
    hole.next = next.next;
  }

  Hole* first_ = nullptr;
  std::size_t room_ = 0;
};

}  // namespace orrery
