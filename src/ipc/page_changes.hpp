// How an agent learns that pages which a card has pinned are no longer the rank's.
//
// The allocator frees pages by punching a hole in the arena's file, and a card would go on using
// the old ones. So the file's last page counts the holes in each megabyte. Distant megabytes share
// a count, which costs a needless registration at worst.
#pragma once

#include <algorithm>
#include <atomic>

#include "base/bytes.hpp"
#include "wire/frames.hpp"

namespace orrery::ipc {

class PageChanges {
 public:
  /// `file` is a mapping of the whole file.
  explicit PageChanges(ByteSpan file) : file_(file) {}

  /// After the hole has been punched, and before its place is used again.
  void note(std::uint64_t offset, std::uint64_t length) const {
    for_each_count(offset, offset + length, [](Count count) { ++count; });
  }

  /// For a process that has the file at `file_address`. What lies outside of it adds nothing.
  [[nodiscard]] std::uint64_t within(wire::Extent memory, std::uint64_t file_address) const {
    const auto offset_of = [&](std::uint64_t address) {
      return std::clamp(address, file_address, file_address + file_.size()) - file_address;
    };
    std::uint64_t sum = 0;
    for_each_count(offset_of(memory.address), offset_of(memory.address + memory.length),
                   [&](Count count) { sum += count; });
    return sum;
  }

 private:
  using Count = std::atomic_ref<std::uint32_t>;
  /// They leave room for the mark of ipc/heir_mark.hpp.
  static constexpr std::uint64_t counts = 1000;

  void for_each_count(std::uint64_t start, std::uint64_t end, auto visit) const {
    if (start >= end || file_.size() < page_bytes) return;
    auto* table = reinterpret_cast<std::uint32_t*>(
        &file_[(file_.size() - page_bytes) / sizeof(std::uint32_t) * sizeof(std::uint32_t)]);
    const std::uint64_t first = start / mebibyte;
    const std::uint64_t last = std::min((end - 1) / mebibyte, first + counts - 1);
    for (std::uint64_t index = first; index <= last; ++index) visit(Count(table[index % counts]));
  }

  ByteSpan file_;
};

}  // namespace orrery::ipc
