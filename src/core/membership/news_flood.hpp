// Floods news along the neighbours, so that every machine of the job hears whom to look at.
#pragma once

#include "base/error_deadline.hpp"
#include "core/membership/departure_news.hpp"
#include "core/membership/liveness_gossip.hpp"
#include "core/membership/recent_news.hpp"

namespace orrery::core {

/// News is repeated for as long as a machine can be deaf without losing its own leases.
inline constexpr TimeLimit news_lifetime = lease_duration + at_most(1s);
/// Shorter than `news_interval`, so that each repeat is passed on, and no copy of it is.
inline constexpr TimeLimit news_memory = at_most(800ms);

class NewsFlood : DetectorPart {
 public:
  NewsFlood(const DetectorPart& common, DepartureNews& departure_news,
            LivenessGossip& liveness_gossip)
      : DetectorPart(common), departure_news_(departure_news), liveness_gossip_(liveness_gossip) {}

  /// These two are about this machine, as in the Detector. `tick` repeats the first for a while.
  void announce_roster_change(bool overdue);
  void ask_to_be_looked_at(bool overdue);
  void tick();
  /// For a neighbour that is silent, or has been replaced.
  void announce_suspicion(Machine& subject, bool overdue);

  /// Whether the notice is a copy of one that has been passed on. A `reminder` has come on a pong.
  [[nodiscard]] static bool is_duplicate(const Machine& subject, const wire::Notice& notice,
                                         Instant sent_at, bool reminder);
  void pass_on(Machine& subject, const wire::Notice& notice);
  /// For a pong to a neighbour.
  [[nodiscard]] std::vector<wire::Notice> reminders() const {
    return recent_news_.reminders(environment_.now);
  }

  /// Tells so many of the neighbours that answer, which take turns.
  void tell_some_neighbours(const wire::Notice& notice, std::size_t count);

 private:
  void flood(Machine& subject, std::uint32_t version, std::uint8_t hops, bool overdue,
             wire::NoticeKind kind = wire::NoticeKind::look);

  DepartureNews& departure_news_;
  LivenessGossip& liveness_gossip_;
  RecentNews recent_news_;
  std::size_t next_neighbour_ = 0;
  std::uint32_t news_version_ = 0;  ///< Rises with the roster's version, and with each warning.
  Instant roster_changed_at_{-1h};
};

}  // namespace orrery::core
