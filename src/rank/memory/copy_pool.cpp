#include "rank/memory/copy_pool.hpp"

#include <sanitizer/asan_interface.h>
#include <new>
#include <utility>

namespace orrery::rank {

std::byte* CopyPool::take(std::size_t length) {
  if (std::byte* copy = length >= shortest_long_copy ? long_copies_.take(length) : nullptr) {
    if (would_hold_too_much(0)) free_spares();
    return copy;
  }
  const std::size_t size_class = class_of(length);
  void* block = spares_[size_class];
  if (block != nullptr) [[likely]] {
    spares_[size_class] = spares_[size_class]->next;
    spare_bytes_ -= block_bytes(size_class);
    ASAN_UNPOISON_MEMORY_REGION(block, block_bytes(size_class));
  } else {
    if (would_hold_too_much(length)) free_spares();
    if (would_hold_too_much(length)) long_copies_.release_if_unused();
    block = ::operator new(block_bytes(size_class), std::nothrow);
    if (block == nullptr) return nullptr;
  }
  used_ += length;
  return static_cast<std::byte*>(block);
}

void CopyPool::give_back(ByteSpan block) {
  if (long_copies_.holds(block)) return long_copies_.give_back(block);
  const std::size_t size_class = class_of(block.size());
  spares_[size_class] = new (block.data()) Spare{spares_[size_class]};
  ASAN_POISON_MEMORY_REGION(block.data() + sizeof(Spare), block_bytes(size_class) - sizeof(Spare));
  spare_bytes_ += block_bytes(size_class);
  used_ -= block.size();
}

void CopyPool::free_spares() {
  for (Spare*& first : spares_) {
    while (first != nullptr) ::operator delete(std::exchange(first, first->next));
  }
  spare_bytes_ = 0;
}

}  // namespace orrery::rank
