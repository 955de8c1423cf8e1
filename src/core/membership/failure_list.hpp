// The endpoints of another machine that its latest heartbeat reply lists as failed or overdue.
//
// A long list comes in several datagrams. It replaces the last list once all of them have arrived
// in order. If one is lost, the reply counts as lost, and the next ping asks for the list again.
#pragma once

#include <span>
#include <utility>
#include <vector>

#include "wire/beats.hpp"

namespace orrery::core {

class FailureList {
 public:
  struct Entry {
    wire::Failure failure;
    Instant silent_since;
  };

  /// Takes one part of the reply to the ping of `pinged_at`. True if that completes the list.
  bool add_part(Instant pinged_at, const wire::Beat& reply, ByteView failures) {
    if (reply.part == 0) {
      arriving_.clear();
      arriving_for_ = pinged_at;
      next_part_ = 0;
    }
    if (pinged_at != arriving_for_ || reply.part != next_part_) return false;
    ++next_part_;
    while (const auto failure = take<wire::Failure>(failures)) {
      if (arriving_.size() == entry_limit) break;
      arriving_.push_back({*failure, pinged_at - failure->age_ms * 1ms});
    }
    if (reply.more_parts != 0) return false;
    entries_ = std::exchange(arriving_, {});
    return true;
  }
  void clear() { entries_ = {}; }

  [[nodiscard]] std::span<const Entry> entries() const { return entries_; }

 private:
  /// Enough for every slot to have failed twice. Entries past it are dropped.
  static constexpr std::size_t entry_limit = 2 * wire::slot_limit;

  std::vector<Entry> entries_;
  std::vector<Entry> arriving_;
  Instant arriving_for_;
  std::uint32_t next_part_ = 0;
};

}  // namespace orrery::core
