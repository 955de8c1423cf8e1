// The emulated card's table of registered memory.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "base/invariant.hpp"
#include "core/network.hpp"

namespace orrery::net {

/// Gives each range a key that is never used again, and holds their sum to the pin budget. It reads
/// no clock, so the simulation and the fuzzers check the core against it too.
class Registrations {
 public:
  struct Range {
    core::SessionId session;
    wire::Extent memory;
    Access rights;
    std::uint64_t page_changes = 0;   ///< The rank's count of them when the pages were pinned.
    std::optional<Instant> ready_at;  ///< Nothing until the card has begun with it.

    [[nodiscard]] bool allows(Access needed) const {
      return rights == needed || rights == Access::read_write;
    }
    /// Given the rank's present count.
    [[nodiscard]] core::KeyState state(Access needed, std::uint64_t changes, Instant now) const {
      if (!allows(needed) || changes != page_changes) return core::KeyState::unusable;
      return ready_at && *ready_at <= now ? core::KeyState::ready : core::KeyState::pending;
    }
  };

  explicit Registrations(std::uint64_t budget_bytes) : free_bytes_(budget_bytes) {}

  /// Returns nothing if the budget has no room.
  std::optional<core::MemoryKey> add(core::SessionId session, wire::Extent memory,
                                     Access rights = Access::read_write) {
    if (memory.length > free_bytes_) return std::nullopt;
    free_bytes_ -= memory.length;
    ranges_.emplace(++last_key_.value, Range{session, memory, rights});
    return last_key_;
  }

  void remove(core::MemoryKey key) {
    const auto range = ranges_.extract(key.value);
    ORRERY_INVARIANT(range);
    free_bytes_ += range.mapped().memory.length;
  }

  /// For a live key.
  [[nodiscard]] Range& operator[](core::MemoryKey key) { return ranges_.at(key.value); }

  /// Whether the slice needs no keys, or has live ones of its own session for all its bytes.
  [[nodiscard]] bool allow(const core::SliceJob& job, Access needed = Access::read) const {
    if (!job.registered) return true;
    wire::Extent rest = job.memory;
    for (const core::MemoryKey key : job.keys) {
      const auto found = ranges_.find(key.value);
      if (found == ranges_.end() || found->second.session != job.session ||
          !found->second.allows(needed))
        return false;
      const wire::Extent range = found->second.memory;
      const std::uint64_t offset = rest.address - range.address;
      if (offset > range.length) return false;
      const std::uint64_t covered = std::min(rest.length, range.length - offset);
      rest = rest.part(covered, rest.length - covered);
    }
    return rest.length == 0;
  }

  [[nodiscard]] bool has_any_of(core::SessionId session) const {
    return std::ranges::any_of(ranges_,
                               [&](const auto& entry) { return entry.second.session == session; });
  }

 private:
  absl::flat_hash_map<std::uint64_t, Range> ranges_;  ///< By key.
  std::uint64_t free_bytes_;
  core::MemoryKey last_key_;
};

}  // namespace orrery::net
