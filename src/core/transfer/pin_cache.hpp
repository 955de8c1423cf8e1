// The registration cache, which keeps the machine's registered memory within the pin budget.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <optional>

#include "base/index_lists.hpp"
#include "core/environment.hpp"

namespace orrery::core {

/// The chunks that one slice keeps registered.
struct Pins {
  std::array<PoolIndex, wire::slice_limit / mebibyte + 1> chunks{};
  std::uint32_t count = 0;
};

/// A transfer registers only the chunks under the slices in flight. They stay registered
/// afterwards, until the budget is needed for something else, or the network finds their key
/// unusable. Such a chunk is registered anew, and the old key goes with its last slice.
///
/// Regions may take all of the budget, whichever engine has them. The caches of an agent's engines
/// get equal parts of the rest.
class PinCache {
 public:
  static constexpr std::uint64_t chunk_bytes = mebibyte;

  explicit PinCache(Environment& environment, std::size_t engines = 1)
      : environment_(environment), engines_(engines) {}

  /// Registers the slice's memory, and gives the job its keys. If the budget or the network
  /// refuses, it marks the job as one to be copied instead, and pins nothing. It never waits.
  Pins pin(SliceJob& job, Access rights);
  void unpin(const Pins& pins);
  [[nodiscard]] bool is_registered(SessionId session, std::uint64_t address) const {
    return by_name_.contains(ChunkName{session.value, address / chunk_bytes});
  }
  /// Drops a session's cached chunks. None may be pinned.
  void forget(SessionId session);

  /// A region takes its share in two steps. `reserve` fails only if regions alone would pass the
  /// budget. `try_claim` succeeds once the slices in flight have made room.
  bool reserve(std::uint64_t bytes);
  bool try_claim(std::uint64_t bytes);
  void give_back(std::uint64_t bytes, bool claimed);
  /// Makes room for the regions of other engines.
  void tick() {
    if (engines_ > 1) make_room(0, budgets_.reserved_bytes);
  }

 private:
  using ChunkName = std::pair<std::uint32_t, std::uint64_t>;
  struct Chunk {
    ChunkName name;
    MemoryKey key;
    std::uint32_t pins = 0;
    bool is_cached = true;  ///< Whether `by_name_` leads to it.
  };

  std::optional<PoolIndex> pin_chunk(ChunkName name, Access rights);
  bool make_room(std::uint64_t bytes, std::uint64_t for_regions);
  bool take(std::uint64_t bytes);
  void drop_idle(PoolIndex chunk);
  void update_statistics();

  Environment& environment_;
  const std::size_t engines_;
  Budgets& budgets_ = environment_.host.budgets();
  Pool<Chunk> chunks_;
  absl::flat_hash_map<ChunkName, PoolIndex> by_name_;
  IndexList idle_;  ///< The chunks without pins, least recently used first.
};

}  // namespace orrery::core
