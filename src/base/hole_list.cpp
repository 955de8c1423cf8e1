#include "base/hole_list.hpp"

#include <algorithm>
#include <functional>
#include <new>

namespace orrery {

void* HoleList::take(std::size_t bytes) {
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

void HoleList::add(ByteSpan memory) {
  Hole* before = nullptr;
  Hole** link = &first_;
  for (; *link != nullptr && std::less{}((*link)->start(), memory.data()); link = &before->next)
    before = *link;
  *link = ::new (memory.data()) Hole{.next = *link};
  resize(**link, footprint(memory.size()));
  join_with_next(**link);
  if (before != nullptr) join_with_next(*before);
}

std::size_t HoleList::footprint(std::size_t bytes) {
  return round_up(std::max<std::size_t>(bytes, 1), sizeof(Hole));
}

void HoleList::resize(Hole& hole, std::size_t bytes) {
  room_ += (bytes / room_unit - hole.bytes / room_unit) * room_unit;
  hole.bytes = bytes;
}

void HoleList::join_with_next(Hole& hole) {
  if (hole.next == nullptr || hole.next->start() != hole.end()) return;
  Hole& next = *hole.next;
  resize(hole, hole.bytes + next.bytes);
  resize(next, 0);
  hole.next = next.next;
}

}  // namespace orrery
