// A rank's address space, in which only what is lent to the agent at this moment exists.
#pragma once

#include <map>
#include <memory>

#include "sim/world/operation.hpp"

namespace orrery::sim {

/// Every payload is some stretch of one long random tape, so none has to be made up or stored.
inline constexpr std::uint64_t longest_payload = 16 * mebibyte;
ByteView stretch_of_tape(Random& random, std::uint64_t length);

class Memory {
 public:
  struct Block {
    std::uint64_t length = 0;
    ByteView source;                ///< The content, if the agent may only read it.
    std::vector<std::byte> target;  ///< The content, if the agent may write it.
    Region* region = nullptr;
    bool unmapped = false;
    bool pooled = false;       ///< Whether it is the library's copy in the send pool.
    std::uint64_t serial = 0;  ///< Each block has new pages, and these count from 1.

    [[nodiscard]] ByteView bytes() const { return source.empty() ? target : source; }
  };
  struct Place {
    Block* block = nullptr;
    std::uint64_t offset = 0;
  };

  /// At `address`, or else at one that was never used before.
  wire::Extent add(Block block, std::uint64_t address = 0) {
    if (address == 0) address = std::exchange(next_, next_ + round_up(block.length + 1, 64));
    const wire::Extent extent{address, block.length};
    block.serial = ++last_serial_;
    for (std::uint64_t at = address / mebibyte; at * mebibyte < address + block.length; ++at)
      newest_[at] = last_serial_;
    blocks_.insert_or_assign(address, std::move(block));
    return extent;
  }
  void remove(wire::Extent extent) { blocks_.erase(extent.address); }

  /// The highest serial that a block has had in the megabytes of that extent.
  [[nodiscard]] std::uint64_t newest_in(wire::Extent extent) const {
    std::uint64_t newest = 0;
    for (auto next = newest_.lower_bound(extent.address / mebibyte);
         next != newest_.end() && next->first * mebibyte < extent.address + extent.length; ++next)
      newest = std::max(newest, next->second);
    return newest;
  }

  /// The block is null unless one holds all of the extent.
  Place find(wire::Extent extent) {
    const auto after = blocks_.upper_bound(extent.address);
    if (after == blocks_.begin()) return {};
    auto& [address, block] = *std::prev(after);
    const std::uint64_t offset = extent.address - address;
    if (!wire::Extent{address, block.length}.holds(offset, extent.length)) return {};
    return {&block, offset};
  }
  ByteView bytes(wire::Extent extent) {
    const Place place = find(extent);
    return place.block->bytes().subspan(place.offset, extent.length);
  }

 private:
  std::map<std::uint64_t, Block> blocks_;
  std::map<std::uint64_t, std::uint64_t> newest_;  ///< By megabyte.
  std::uint64_t last_serial_ = 0;
  std::uint64_t next_ = std::uint64_t{1} << 46;
};

}  // namespace orrery::sim
