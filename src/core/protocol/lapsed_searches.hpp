// The searches that one machine still follows, though their receives have been cancelled.
#pragma once

#include <algorithm>
#include <vector>

#include "core/match/pattern.hpp"

namespace orrery::core {

/// Had such a receive gone on waiting, the first envelope that it accepts after its pass would have
/// been the oldest of the line for it. So that is the oldest for a later receive with the same
/// pattern too, which need not wait for a pass of its own. Without this, a loop of probes that each
/// wait for less than a round trip would find nothing.
class LapsedSearches {
 public:
  static constexpr std::size_t limit = 32;

  /// Of those that are alike the first is kept, as its pass comes soonest.
  void add(Context context, const Pattern& pattern, std::uint64_t serial) {
    const auto is_it = [&](const Lapsed& lapsed) {
      return lapsed.context == context && are_alike(lapsed.pattern, pattern);
    };
    if (std::ranges::any_of(lapsed_, is_it)) return;
    if (lapsed_.size() == limit) lapsed_.erase(lapsed_.begin());
    lapsed_.push_back({pattern, serial, context});
  }

  /// For every envelope of the machine, whatever becomes of it. It ends those that accept it, if
  /// their serials are below `covers`.
  void note_arrival(Context context, const Envelope& envelope, std::uint64_t covers) {
    answered_.clear();
    std::erase_if(lapsed_, [&](const Lapsed& lapsed) {
      const bool is_answered = lapsed.serial < covers && lapsed.context == context &&
                               lapsed.pattern.accepts(envelope.source, envelope.tag);
      if (is_answered) answered_.push_back(lapsed.pattern);
      return is_answered;
    });
  }

  /// Whether the latest envelope is known to be the oldest for this pattern in its context.
  [[nodiscard]] bool vouch_for(const Pattern& pattern) const {
    return std::ranges::any_of(answered_,
                               [&](const Pattern& other) { return are_alike(other, pattern); });
  }

  void clear() {
    lapsed_.clear();
    answered_.clear();
  }

 private:
  struct Lapsed {
    Pattern pattern;
    std::uint64_t serial = 0;
    Context context;
  };

  static bool are_alike(const Pattern& one, const Pattern& other) {
    return one.shape() == other.shape() && one.accepts(other.source, other.tag);
  }

  std::vector<Lapsed> lapsed_;
  std::vector<Pattern> answered_;  ///< By the latest envelope.
};

}  // namespace orrery::core
