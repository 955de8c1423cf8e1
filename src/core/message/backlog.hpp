// The messages of one line that a rank at its cap has left with their sender.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <optional>
#include <set>
#include <vector>

#include "base/pool.hpp"
#include "core/message/effort.hpp"
#include "wire/frames.hpp"

namespace orrery::core {

/// Greater for each message that is sent later.
using Place = std::uint64_t;
inline constexpr Place no_place = UINT64_MAX;

struct HeldMessage {
  Tag tag;
  Context context;
  PoolIndex operation = no_index;
  wire::Slot source;
};

/// Unlike an unexpected message, one that has left may come back to its place, so these are trees.
///
/// A view is an index by the bits of the tag that one mask leaves. The one by all bits is always
/// there, and also serves a mask that leaves few tags to choose from. Any other search walks the
/// line. Once walks have added up to its length, each also drafts a part of a view for its mask.
class Backlog {
 public:
  static constexpr std::size_t view_limit = 8;
  /// In messages.
  static constexpr std::size_t walking_step = 16384;

  void add(Place place, const HeldMessage& message);
  HeldMessage take(Place place);
  /// A step towards the oldest message that the search accepts, apart from those of the `shunned`.
  /// Gives its place, `no_place` if there is none, or nothing if it takes more steps. `passed`
  /// starts at 0. Between the steps, messages may go, and newer ones may come.
  std::optional<Place> step_towards(const wire::SearchFrame& search,
                                    const std::set<wire::Slot>& shunned, Place& passed,
                                    Effort& effort);

  [[nodiscard]] Place oldest() const { return empty() ? no_place : messages_.begin()->first; }
  [[nodiscard]] PoolIndex oldest_operation() const { return messages_.begin()->second.operation; }
  [[nodiscard]] bool has(Place place) const { return messages_.contains(place); }
  [[nodiscard]] bool empty() const { return messages_.empty(); }
  template <typename Visit>
  void for_each(Visit visit) const {
    for (const auto& [place, message] : messages_) visit(message);
  }

 private:
  struct Key {
    Context context;
    std::uint64_t tag = 0;
    wire::Slot source;
    Place place = 0;

    friend auto operator<=>(const Key&, const Key&) = default;
  };
  struct View {
    std::uint64_t ignore = 0;
    Place drafted_below = no_place;
    std::uint64_t last_use = 0;
    absl::btree_set<Key> keys;

    [[nodiscard]] Key key_of(Place place, const HeldMessage& message) const {
      return {message.context, message.tag.value & ~ignore, message.source, place};
    }
  };

  static std::optional<Place> look_up(const View& view, const wire::SearchFrame& search,
                                      const std::set<wire::Slot>& shunned, Effort& effort);
  std::optional<Place> walk(const wire::SearchFrame& search, const std::set<wire::Slot>& shunned,
                            Place& passed, Effort& effort);
  View* view_for(std::uint64_t ignore);
  void start_draft(std::uint64_t ignore);
  void extend_draft(View& view, std::size_t messages);

  absl::btree_map<Place, HeldMessage> messages_;
  std::vector<View> views_ = std::vector<View>(1);  ///< The first is by all bits.
  std::size_t walked_ = 0;                          ///< Messages, since a draft last began.
  std::uint64_t searches_ = 0;
};

}  // namespace orrery::core
