#include "faults/client/buffer_observer.hpp"

#include "faults/client/buffers.hpp"

namespace orrery::faults {
namespace {

constexpr std::size_t page_bytes = 4096;

/// Reads one byte of each page. One payload byte in 256 equals the canary and hides its page, which
/// can only make a transfer seem to have finished sooner.
std::size_t count_written_pages(std::span<const std::byte> buffer) {
  const volatile std::byte* bytes = buffer.data();
  std::size_t count = 0;
  for (std::size_t at = 0; at < buffer.size(); at += page_bytes) {
    count += bytes[at] != std::byte{Buffers::canary};
  }
  return count;
}

}  // namespace

void BufferObserver::look(std::span<const std::byte> buffer, Time now) {
  const std::size_t written = count_written_pages(buffer);
  if (written > written_pages_) last_incomplete_ = last_look_;
  written_pages_ = written;
  last_look_ = now;
}

Time BufferObserver::last_incomplete(std::span<const std::byte> buffer) const {
  if (last_look_ == 0) return 0;
  return count_written_pages(buffer) > written_pages_ ? last_look_ : last_incomplete_;
}

}  // namespace orrery::faults
