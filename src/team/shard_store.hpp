// The bytes of the shards that one process holds. The memory of a dropped shard serves the next
// checkpoint, since touching new pages costs more than the copy that fills them.
#pragma once

#include <algorithm>
#include <map>

#include "base/bytes.hpp"
#include "base/streaming_copy.hpp"
#include "orrery/orrery.hpp"
#include "team/protocol/view.hpp"
#include "team/shard_memory.hpp"

namespace orrery::team {

struct StoredShard {
  struct Header {
    std::uint64_t step = 0;
    std::uint64_t last = 0;
    std::uint64_t length = 0;
  } header;
  ShardMemory memory;
  std::size_t untouched = 0;  ///< How many bytes of memory in reserve have no pages yet.

  [[nodiscard]] Label label() const { return {header.step, header.last != 0}; }
  [[nodiscard]] std::span<std::byte> bytes() const { return memory.bytes().first(header.length); }
  /// A long copy is stored past the caches, so the old bytes are never read. The C library does
  /// that only beyond its share of the last cache, which can be hundreds of megabytes.
  void fill(ByteView state) const { copy_for_other_cores(bytes().data(), state, 4 * mebibyte); }
};

/// Transfers and the application keep a shard's memory alive for as long as they use it.
using SharedShard = std::shared_ptr<StoredShard>;

class ShardStore {
 public:
  /// How many bytes of shards fit into an arena, each with its room to grow.
  static std::uint64_t room_in(std::uint64_t arena_bytes) { return arena_bytes / 5 * 4; }

  /// A shard with that header, whose bytes are yet to be filled.
  Result<SharedShard> make(StoredShard::Header header) {
    SharedShard shard = take_dropped(header.length);
    shard->header = header;
    shard->untouched = 0;
    if (shard->memory.bytes().size() >= header.length) return shard;
    shard->memory = {};
    return allocate_for(header.length).map([&](ShardMemory memory) {
      shard->memory = std::move(memory);
      return shard;
    });
  }

  void put(ShardId id, SharedShard shard) { held_[id] = std::move(shard); }
  /// Empty if it is not here.
  [[nodiscard]] SharedShard find(ShardId id) const {
    const auto found = held_.find(id);
    return found == held_.end() ? nullptr : found->second;
  }
  void drop(ShardId id) {
    if (auto entry = held_.extract(id))
      rank::found_memory_for([&] { dropped_.push_back(std::move(entry.mapped())); });
  }
  /// Keeps the memory of `count` dropped shards at most.
  void trim(std::size_t count) { dropped_.resize(std::min(count, dropped_.size())); }

  [[nodiscard]] std::size_t longest() const {
    std::size_t length = 0;
    for (const auto& [id, shard] : held_) length = std::max(length, shard->bytes().size());
    return length;
  }

  /// Works towards having the pages for `count` shards of that length, a few at each call so that
  /// none takes long. Returns whether it did any work. A store that holds a shard does none.
  bool prepare(std::size_t count, std::size_t length) {
    if (length == 0 || !held_.empty()) return false;
    std::erase_if(dropped_,
                  [&](const SharedShard& shard) { return shard->memory.bytes().size() < length; });
    for (const SharedShard& shard : dropped_) {
      if (shard->untouched == 0) continue;
      const std::size_t piece = std::min<std::size_t>(shard->untouched, 2 * mebibyte);
      shard->untouched -= piece;
      std::ranges::fill(shard->memory.bytes().subspan(shard->untouched, piece), std::byte{});
      return true;
    }
    if (dropped_.size() >= count) return false;
    auto memory = ShardMemory::of_allocator(length);
    if (!memory) return false;
    dropped_.push_back(std::make_shared<StoredShard>(StoredShard{{}, std::move(*memory), length}));
    return true;
  }

 private:
  Result<ShardMemory> allocate_for(std::size_t length) {
    if (auto memory = ShardMemory::of_allocator(length)) return memory;
    // None of these is long enough, or it would have been taken.
    std::erase_if(dropped_, [](const SharedShard& shard) { return shard.use_count() == 1; });
    if (auto memory = ShardMemory::of_allocator(length)) return memory;
    return ShardMemory::of_system(length);
  }

  /// The smallest that is long enough and not in use, or else any that is not in use.
  SharedShard take_dropped(std::size_t length) {
    const auto best = std::ranges::min_element(dropped_, {}, [&](const SharedShard& shard) {
      const std::size_t capacity = shard->memory.bytes().size();
      return std::tuple(shard.use_count() > 1, capacity < length, capacity);
    });
    if (best == dropped_.end() || best->use_count() > 1) return std::make_shared<StoredShard>();
    SharedShard shard = std::move(*best);
    dropped_.erase(best);
    return shard;
  }

  std::map<ShardId, SharedShard> held_;
  std::vector<SharedShard> dropped_;
};

}  // namespace orrery::team
