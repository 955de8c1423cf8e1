// The bytes of the shards that one process holds. The memory of a dropped shard serves the next
// checkpoint, since touching new pages costs more than the copy that fills them.
#pragma once

#include <algorithm>
#include <map>

#include "orrery/orrery.hpp"
#include "team/protocol/view.hpp"

namespace orrery::team {

struct StoredShard {
  struct Header {
    std::uint64_t step = 0;
    std::uint64_t last = 0;
    std::uint64_t length = 0;
  } header;
  Allocation memory;

  [[nodiscard]] Label label() const { return {header.step, header.last != 0}; }
  [[nodiscard]] std::span<std::byte> bytes() const { return memory.bytes().first(header.length); }
};

/// Transfers and the application keep a shard's memory alive for as long as they use it.
using SharedShard = std::shared_ptr<StoredShard>;

class ShardStore {
 public:
  /// A shard with that header, whose bytes are yet to be filled.
  Result<SharedShard> make(StoredShard::Header header) {
    SharedShard shard = take_dropped(header.length);
    shard->header = header;
    if (shard->memory.bytes().size() >= header.length) return shard;
    // The next checkpoint may be a little longer. Pages that stay untouched cost nothing.
    shard->memory = {};
    return Allocation::create(header.length + header.length / 4).map([&](Allocation memory) {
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
    if (auto entry = held_.extract(id)) dropped_.push_back(std::move(entry.mapped()));
  }
  /// Keeps the memory of `count` dropped shards at most.
  void trim(std::size_t count) { dropped_.resize(std::min(count, dropped_.size())); }

 private:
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
