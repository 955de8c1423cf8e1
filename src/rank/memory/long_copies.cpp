#include "rank/memory/long_copies.hpp"

#include <sanitizer/asan_interface.h>
#include <sys/mman.h>

#include <algorithm>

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

}  // namespace orrery::rank
