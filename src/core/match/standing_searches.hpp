// The searches of one line that have found nothing yet, and wait for a later message.
#pragma once

#include <absl/container/btree_map.h>

#include "core/match/backlog.hpp"

namespace orrery::core {

/// A message costs three lookups for each mask that is in use in its context.
class StandingSearches {
 public:
  void add(const wire::SearchFrame& search) {
    searches_.try_emplace({search.context, search.ignore, search.tag.value & ~search.ignore,
                           search.source, search.serial},
                          search.with_payload != 0);
  }

  /// Ends the oldest search that accepts the message, if one does, and says whether it wants the
  /// payload.
  std::optional<bool> end_oldest_for(const HeldMessage& message, bool is_shunned, Effort& effort) {
    auto oldest = searches_.end();
    const auto look_for = [&](std::uint64_t ignore, wire::Slot source) {
      const Key first{message.context, ignore, message.tag.value & ~ignore, source, 0};
      const auto found = searches_.lower_bound(first);
      if (found == searches_.end() || !found->first.is_alike(first)) return;
      if (oldest == searches_.end() || found->first.serial < oldest->first.serial) oldest = found;
    };
    for (auto next = searches_.lower_bound({.context = message.context});
         next != searches_.end() && next->first.context == message.context;
         next = searches_.upper_bound(next->first.last_of_its_mask())) {
      effort.spend(3);
      look_for(next->first.ignore, message.source);
      if (!is_shunned) look_for(next->first.ignore, wire::no_slot);
    }
    if (oldest == searches_.end()) return std::nullopt;
    const bool with_payload = oldest->second;
    searches_.erase(oldest);
    return with_payload;
  }

  void clear() { searches_.clear(); }

 private:
  struct Key {
    Context context;
    std::uint64_t ignore = 0;
    std::uint64_t tag = 0;
    wire::Slot source;
    std::uint64_t serial = 0;

    [[nodiscard]] bool is_alike(const Key& other) const {
      return Key{context, ignore, tag, source, other.serial} == other;
    }
    [[nodiscard]] Key last_of_its_mask() const {
      return {context, ignore, UINT64_MAX, wire::no_slot, UINT64_MAX};
    }
    friend auto operator<=>(const Key&, const Key&) = default;
  };

  absl::btree_map<Key, bool> searches_;
};

}  // namespace orrery::core
