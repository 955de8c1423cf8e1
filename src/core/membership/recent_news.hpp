// The notices that this machine has flooded lately, which ride on its pongs to its neighbours.
//
// A brief cut or pause can swallow a flood, and another its repeat. But a machine pings its
// neighbours twice a second, so it is reminded in the first lull, at no cost in datagrams.
#pragma once

#include <vector>

#include "base/error_deadline.hpp"
#include "core/membership/heartbeat_writer.hpp"

namespace orrery::core {

class RecentNews {
 public:
  /// A notice is kept until its repeat is due.
  static constexpr TimeLimit lifetime = timing::news_interval;

  /// It replaces any other on the same machine. Past what a datagram holds, the oldest is dropped.
  void add(Instant now, const wire::Notice& notice) {
    std::erase_if(items_, [&](const Item& item) { return item.notice.subject == notice.subject; });
    if (items_.size() == wire::notices_per_heartbeat) items_.erase(items_.begin());
    items_.push_back({now, notice});
  }

  /// Whether there is so much news that the next notice would displace one that is still needed.
  [[nodiscard]] bool is_full(Instant now) const {
    return items_.size() == wire::notices_per_heartbeat &&
           now - items_.front().flooded_at < lifetime;
  }

  [[nodiscard]] std::vector<wire::Notice> reminders(Instant now) const {
    std::vector<wire::Notice> notices;
    for (const auto& [flooded_at, notice] : items_) {
      if (now - flooded_at >= lifetime) continue;
      notices.push_back(notice);
      if (now - flooded_at >= late) notices.back().overdue = 1;
    }
    return notices;
  }

 private:
  struct Item {
    Instant flooded_at;
    wire::Notice notice;
  };
  /// Whoever hears a notice this much later than the others has no time for a usual lease.
  static constexpr TimeLimit late = at_most(500ms);

  std::vector<Item> items_;
};

}  // namespace orrery::core
