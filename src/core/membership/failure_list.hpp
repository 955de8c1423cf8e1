// The endpoints of another machine that its latest heartbeat reply lists as failed or overdue.
//
// A long list comes in several datagrams. It replaces the last list once all of them have arrived
// in order. If one is lost, the reply counts as lost, and the next ping asks for the list again.
#pragma once

#include <algorithm>
#include <set>
#include <span>
#include <tuple>
#include <utility>
#include <vector>

#include "base/error_deadline.hpp"
#include "core/membership/rank_liveness.hpp"
#include "wire/heartbeats.hpp"

namespace orrery::core {

class FailureList {
 public:
  struct Entry {
    wire::Failure failure;
    Instant silent_since;
  };

  /// Takes one part of the reply to the ping of `pinged_at`. True if that completes the reply.
  bool add_part(Instant now, Instant pinged_at, const wire::Heartbeat& reply, ByteView failures) {
    if (reply.part == 0) {
      arriving_.clear();
      arriving_for_ = pinged_at;
      next_part_ = 0;
    }
    if (pinged_at != arriving_for_ || reply.part != next_part_) return false;
    ++next_part_;
    while (const auto failure = take<wire::Failure>(failures)) {
      if (arriving_.size() == entry_limit) break;
      arriving_.push_back({*failure, pinged_at - failure->age_ms * wire::age_unit});
    }
    if (reply.more_parts != 0) return false;
    if (reply.silence_ms * wire::age_unit >= RankLiveness::overdue_silence) keep_overdue();
    if (!was_overtaken(now)) entries_ = std::move(arriving_);
    arriving_ = {};
    return true;
  }
  void clear() { entries_ = {}; }

  [[nodiscard]] std::span<const Entry> entries() const { return entries_; }

 private:
  /// Enough for every slot to have failed twice. Entries past it are dropped.
  static constexpr std::size_t entry_limit = 2 * wire::slot_limit;
  /// A machine lists a stop or death for longer than this.
  static constexpr TimeLimit surely_listed = timing::error_deadline;

  /// A machine that wakes answers the pings that have waited in any order, and the network may
  /// reorder its replies. So the reply to a later ping can be from before a failure that is known
  /// here. Stops and deaths are listed in the order found, so such a reply lacks the last of them.
  [[nodiscard]] bool was_overtaken(Instant now) const {
    const auto last = std::find_if(entries_.rbegin(), entries_.rend(), [&](const Entry& entry) {
      return entry.failure.state != wire::MemberState::present &&
             now - entry.silent_since < surely_listed;
    });
    const auto identity = [](const Entry& entry) {
      return std::tuple(entry.failure.slot, entry.failure.life, entry.failure.state);
    };
    return last != entries_.rend() &&
           std::ranges::find(arriving_, identity(*last), identity) == arriving_.end();
  }

  /// A machine that has just woken knows of a long silence, but lists nobody until it has watched
  /// for a moment. So that reply says nothing of the ranks that another has listed as overdue, even
  /// if it lists an earlier life in the same slot.
  void keep_overdue() {
    const auto life_of = [](const Entry& entry) {
      return std::pair(entry.failure.slot, entry.failure.life);
    };
    std::set<std::pair<wire::Slot, wire::Life>> listed;
    for (const Entry& entry : arriving_) listed.insert(life_of(entry));
    for (const Entry& entry : entries_) {
      const bool overdue = entry.failure.state == wire::MemberState::present;
      if (overdue && !listed.contains(life_of(entry)) && arriving_.size() < entry_limit)
        arriving_.push_back(entry);
    }
  }

  std::vector<Entry> entries_;
  std::vector<Entry> arriving_;
  Instant arriving_for_;
  std::uint32_t next_part_ = 0;
};

}  // namespace orrery::core
