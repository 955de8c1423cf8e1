// Remembers the machines that one process has lost more than once, as route flap damping does.
//
// A path that drops only large packets, for one, seems sound again a moment after each failure. Its
// two ends would both get slots in every view, and break each. So from its second loss a peer is
// held to be unreliable for a time, which doubles with every further loss. A team that can't do
// without it keeps trying, until it has failed so often and for so long that it counts as cut off.
#pragma once

#include <algorithm>
#include <map>
#include <utility>

#include "team/protocol/environment.hpp"

namespace orrery::team {

class FlapDamper {
 public:
  explicit FlapDamper(const Environment& environment) : environment_(environment) {}

  /// One rank stands for its machine. Further machines are ignored while the list is full.
  void note_loss(Rank rank, CheckpointId confirmed) {
    const Instant now = environment_.now;
    std::erase_if(flaps_, [&](const auto& entry) {
      return now >= entry.second.lost_at + entry.second.hold + flap_memory;
    });
    const Flap first{rank, environment_.view->entries[rank.value].token, now, {}, confirmed, now};
    const int machine = environment_.host.machine_of(rank);
    if (!flaps_.contains(machine)) {
      if (flaps_.size() < suspect_limit) flaps_[machine] = first;
      return;
    }
    Flap& flap = flaps_[machine];
    if (flap.rank != rank) return;
    const Flap before = std::exchange(flap, first);
    // A process that has been replaced says nothing about the path to its successor.
    if (before.token != flap.token) return;
    flap.hold = std::clamp(2 * before.hold, first_flap_hold, longest_flap_hold);
    if (before.confirmed != confirmed) return;
    flap.stalled_since = before.stalled_since;
    flap.losses = before.losses + 1;
  }

  [[nodiscard]] bool distrusts(Rank rank) const {
    const auto flap = flaps_.find(environment_.host.machine_of(rank));
    return flap != flaps_.end() && is_held(flap->second);
  }

  void describe(Promise& promise) const {
    for (const auto& [machine, flap] : flaps_) {
      if (!is_held(flap)) continue;
      const bool is_hopeless = flap.losses >= hopeless_flap_count &&
                               flap.lost_at - flap.stalled_since >= environment_.patience;
      (is_hopeless ? promise.suspects : promise.unreliable).push_back(flap.rank);
    }
  }

 private:
  struct Flap {
    Rank rank;
    Token token;
    Instant lost_at;
    Duration hold{};
    // The losses with no new checkpoint between them.
    CheckpointId confirmed;
    Instant stalled_since;
    int losses = 1;
  };

  [[nodiscard]] bool is_held(const Flap& flap) const {
    return environment_.now < flap.lost_at + flap.hold;
  }

  const Environment& environment_;
  std::map<int, Flap> flaps_;  ///< By machine.
};

}  // namespace orrery::team
