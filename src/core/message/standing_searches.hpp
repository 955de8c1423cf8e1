// The searches of one line that have found nothing yet, and wait for a later message.
#pragma once

#include <absl/container/btree_map.h>

#include "core/match/posted_shapes.hpp"
#include "core/message/backlog.hpp"

namespace orrery::core {

/// As in a PostedQueue, a message costs at most one lookup for each shape that came into use in its
/// context before its search did.
class StandingSearches {
 public:
  /// Searches come in the order of their serials.
  void add(const wire::SearchFrame& search) {
    const Key key{search.context, search.ignore, search.tag.value & ~search.ignore, search.source,
                  search.serial};
    if (searches_.try_emplace(key, search.with_payload != 0).second)
      shapes_[key.context].add(key.pattern(), key.serial);
  }

  /// Ends the oldest search that accepts the message, if one does, and says whether it wants the
  /// payload.
  std::optional<bool> end_oldest_for(const HeldMessage& message, bool is_shunned, Effort& effort) {
    const auto shapes = shapes_.find(message.context);
    if (shapes == shapes_.end()) return std::nullopt;
    const auto oldest = oldest_for(message, is_shunned, shapes->second, effort);
    if (oldest == searches_.end()) return std::nullopt;
    const bool with_payload = oldest->second;
    shapes->second.remove(oldest->first.pattern().shape());
    if (shapes->second.in_order().empty()) shapes_.erase(shapes);
    searches_.erase(oldest);
    return with_payload;
  }

  void clear() {
    searches_.clear();
    shapes_.clear();
  }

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
    /// Of its source, this says only whether it is any.
    [[nodiscard]] Pattern pattern() const {
      return {source == wire::no_slot ? wire::any_peer : wire::PeerId{{}, source}, Tag{tag},
              ignore};
    }
    friend auto operator<=>(const Key&, const Key&) = default;
  };
  using Searches = absl::btree_map<Key, bool>;

  static constexpr std::size_t shapes_in_a_step = 64;

  Searches::iterator oldest_for(const HeldMessage& message, bool is_shunned,
                                const PostedShapes& shapes, Effort& effort) {
    auto oldest = searches_.end();
    std::uint64_t oldest_serial = UINT64_MAX;
    std::size_t compared = 0;
    for (const PostedShapes::Use& use : shapes.in_order()) {
      if (use.first_order > oldest_serial) break;
      ++compared;
      if (!use.may_accept(message.tag) || (use.shape.any_source && is_shunned)) continue;
      effort.spend();
      const Key first{message.context, use.shape.ignore, message.tag.value & ~use.shape.ignore,
                      use.shape.any_source ? wire::no_slot : message.source, 0};
      const auto found = searches_.lower_bound(first);
      if (found == searches_.end() || !found->first.is_alike(first)) continue;
      if (found->first.serial >= oldest_serial) continue;
      oldest = found;
      oldest_serial = found->first.serial;
    }
    effort.spend(compared / shapes_in_a_step);
    return oldest;
  }

  Searches searches_;
  absl::btree_map<Context, PostedShapes> shapes_;
};

}  // namespace orrery::core
