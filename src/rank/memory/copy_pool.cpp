#include "rank/memory/copy_pool.hpp"

#include <sanitizer/asan_interface.h>
#include <sys/mman.h>
#include <algorithm>
#include <new>
#include <utility>

namespace orrery::rank {

std::byte* LongCopies::take(std::size_t length) {
  if (!ranges_ && !reserve()) return nullptr;
  length = round_up(length, page_bytes);
  const auto start = ranges_->take(length, 1);
  if (!start) return nullptr;
  // `mlockall` brings in every page to which a process has a right, so rights come only as needed.
  if (const std::uint64_t end = *start + length; end > touched_bytes_) {
    if (::mprotect(&bytes_[touched_bytes_], end - touched_bytes_, PROT_READ | PROT_WRITE) != 0) {
      ranges_->give_back({*start, end});
      return nullptr;
    }
    touched_bytes_ = end;
  }
  ++copies_;
  ASAN_UNPOISON_MEMORY_REGION(&bytes_[*start], length);
  return &bytes_[*start];
}

void LongCopies::give_back(ByteSpan copy) {
  const auto start = static_cast<std::uint64_t>(copy.data() - bytes_.data());
  ASAN_POISON_MEMORY_REGION(copy.data(), copy.size());
  ranges_->give_back({start, start + round_up(copy.size(), page_bytes)});
  --copies_;
}

void LongCopies::release_if_unused() {
  if (!ranges_ || copies_ > 0) return;
  ASAN_UNPOISON_MEMORY_REGION(bytes_.data(), std::exchange(touched_bytes_, 0));
  const Mapping released(std::exchange(bytes_, {}));
  ranges_.reset();
}

/// Under a limit on address space, nearly all of that is left to the program.
bool LongCopies::reserve() {
  const std::size_t length = round_up(std::min(capacity_, address_space_limit() / 64), page_bytes);
  void* start = ::mmap(nullptr, length, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (start == MAP_FAILED) return false;
  bytes_ = {static_cast<std::byte*>(start), length};
  ranges_.emplace(length);
  return true;
}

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
