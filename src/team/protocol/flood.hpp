// Spreads the end of a team to every rank before this process leaves. A member that missed the news
// would otherwise find its quorum gone, and report a failure.
//
// Each process tells the ranks that are a power of two away, both ways round the ring of those that
// seem alive. It repeats that until each has answered or is lost, for `phase_limit` at most.
#pragma once

#include <algorithm>
#include <set>

#include "team/protocol/environment.hpp"

namespace orrery::team {

class Flood {
 public:
  Flood(Environment& environment, Ended news)
      : environment_(environment),
        news_(news),
        repeat_at_(environment.now),
        until_(environment.now + phase_limit) {
    const std::vector<Rank> ring = environment.reachable(environment.all_ranks());
    const std::size_t own = std::ranges::find(ring, environment.self.rank) - ring.begin();
    for (std::size_t distance = 1; distance < ring.size(); distance *= 2) {
      untold_.insert(ring[(own + distance) % ring.size()]);
      untold_.insert(ring[(own + ring.size() - distance) % ring.size()]);
    }
  }

  void hear(Rank from, const Message& message) {
    const auto* ended = std::get_if<Ended>(&message.body);
    if (ended != nullptr) untold_.erase(from);
    if (ended != nullptr && ended->is_answer) return;
    environment_.send(from, Ended{news_.outcome, news_.finished_in, true});
  }

  void tick() {
    std::erase_if(untold_, [&](Rank rank) {
      return environment_.suspects(rank) || environment_.now >= until_;
    });
    if (environment_.now < repeat_at_) return;
    repeat_at_ = environment_.now + repeat_interval;
    for (const Rank rank : untold_) environment_.send(rank, news_);
  }

  [[nodiscard]] bool done() const { return untold_.empty(); }
  [[nodiscard]] Instant deadline() const { return done() ? never : repeat_at_; }

 private:
  Environment& environment_;
  Ended news_;
  std::set<Rank> untold_;
  Instant repeat_at_;
  Instant until_;
};

}  // namespace orrery::team
