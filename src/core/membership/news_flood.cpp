#include "core/membership/news_flood.hpp"

namespace orrery::core {
namespace {

/// Long enough that machines can't keep old news alive by reminding each other of it.
constexpr TimeLimit reminder_memory = 2 * RecentNews::lifetime + at_most(100ms);
/// Ranks that fall silent within this of each other share one warning.
constexpr TimeLimit warning_interval = at_most(250ms);
constexpr std::uint8_t hop_limit = 40;

}  // namespace

void NewsFlood::announce_roster_change(bool overdue) {
  roster_changed_at_ = environment_.now;
  heartbeat_writer_.tidings.roster_changed = true;
  flood(directory_.self(), ++news_version_, hop_limit, overdue);
}

void NewsFlood::ask_to_be_looked_at(bool overdue) {
  Machine& self = directory_.self();
  if (environment_.now - self.gossip.forwarded_at >= warning_interval &&
      !liveness_gossip_.replaces_floods())
    flood(self, ++news_version_, hop_limit, overdue, wire::NoticeKind::warning);
}

void NewsFlood::tick() {
  Machine& self = directory_.self();
  if (environment_.now - roster_changed_at_ < news_lifetime &&
      environment_.now - self.gossip.forwarded_at >= timing::news_interval) {
    flood(self, news_version_, hop_limit,
          environment_.now - roster_changed_at_ >= timing::overdue_age);
  }
}

void NewsFlood::announce_suspicion(Machine& subject, bool overdue) {
  flood(subject, 0, hop_limit, overdue);
}

/// By the time of its arrival, a late copy would pass for the next repeat, and start a new flood.
bool NewsFlood::is_duplicate(const Machine& subject, const wire::Notice& notice, Instant sent_at,
                             bool reminder) {
  return notice.hops_left > 0 && notice.version <= subject.gossip.forwarded_version &&
         sent_at - subject.gossip.forwarded_at < (reminder ? reminder_memory : news_memory);
}

void NewsFlood::pass_on(Machine& subject, const wire::Notice& notice) {
  if (notice.hops_left > 0)
    flood(subject, notice.version, notice.hops_left - 1, notice.overdue != 0, notice.kind);
}

void NewsFlood::flood(Machine& subject, std::uint32_t version, std::uint8_t hops, bool overdue,
                      wire::NoticeKind kind) {
  subject.gossip.forwarded_at = environment_.now;
  subject.gossip.forwarded_version = std::max(subject.gossip.forwarded_version, version);
  const wire::Notice notice{kind, hops, overdue, version, subject.agent_id};
  if (hops > 0) recent_news_.add(environment_.now, notice);
  if (directory_.is_large_job() && recent_news_.is_full(environment_.now)) liveness_gossip_.start();
  departure_news_.tell_neighbours(subject);
  for (const Machine* neighbour : neighbours_) {
    if (neighbour != &subject) heartbeat_writer_.tell(neighbour->id, notice);
  }
}

void NewsFlood::tell_some_neighbours(const wire::Notice& notice, std::size_t count) {
  for (std::size_t tried = 0; tried < neighbours_.size() && count > 0; ++tried) {
    const Machine& neighbour = *neighbours_[next_neighbour_++ % neighbours_.size()];
    if (!neighbour.lease.fresh(environment_.now)) continue;
    heartbeat_writer_.tell(neighbour.id, notice);
    --count;
  }
}

}  // namespace orrery::core
