#include "ipc/ring_backlog.hpp"

namespace orrery::ipc {

void RingBacklog::append(ByteView head, ByteView tail) {
  const auto length = static_cast<std::uint32_t>(head.size() + tail.size());
  const std::size_t needed = sizeof(length) + length;
  if (blocks_.empty() || blocks_.back().capacity() - blocks_.back().size() < needed) {
    reserve::Vector<std::byte> block;
    // A long record has a block to itself, so that little of any block is wasted.
    block.reserve(needed > block_bytes / 8 ? needed : std::clamp(bytes_ / 64, needed, block_bytes));
    blocks_.push_back(std::move(block));
  }
  for (const ByteView part : {ByteView{bytes_of(length)}, head, tail})
    blocks_.back().insert(blocks_.back().end(), part.begin(), part.end());
  bytes_ += length;
}

bool RingBacklog::move_into(RingWriter& ring) {
  const std::size_t before = bytes_;
  while (!empty()) {
    ByteView rest = ByteView{blocks_.front()}.subspan(moved_bytes_);
    const std::uint32_t length = take<std::uint32_t>(rest).value();
    if (!ring.stage_bytes({}, rest.first(length))) break;
    bytes_ -= length;
    moved_bytes_ += sizeof(length) + length;
    if (shown_bytes_ > 0) {
      shown_bytes_ -= sizeof(length) + length;
      shown_footprint_ -= Ring::footprint(length);
    }
    if (rest.size() > length) continue;
    blocks_.pop_front();
    moved_bytes_ = 0;
  }
  ring.publish();
  return bytes_ < before;
}

void RingBacklog::show_new(absl::FunctionRef<bool(ByteView, std::uint64_t)> show) {
  std::size_t to_skip = moved_bytes_ + shown_bytes_;
  for (const auto& block : blocks_) {
    const std::size_t skipped = std::min(to_skip, block.size());
    to_skip -= skipped;
    for (ByteView rest = ByteView{block}.subspan(skipped); !rest.empty();) {
      const std::uint32_t length = take<std::uint32_t>(rest).value();
      if (!show(rest.first(length), shown_footprint_)) return;
      shown_bytes_ += sizeof(length) + length;
      shown_footprint_ += Ring::footprint(length);
      rest = rest.subspan(length);
    }
  }
}

}  // namespace orrery::ipc
