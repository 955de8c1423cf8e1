#include "team/protocol/flap_damper.hpp"

#include <algorithm>

namespace orrery::team {

void FlapDamper::note_loss(Rank rank, CheckpointId confirmed) {
  const View& view = *environment_.view;
  const Instant now = environment_.now;
  std::erase_if(flaps_, [&](const auto& entry) {
    const Flap& flap = entry.second;
    // A process that has been replaced says nothing about the path to its successor.
    const bool is_replaced = view.has_member(flap.rank) && !view.names(flap.rank, flap.token);
    return is_replaced || now >= std::max(flap.lost_at, flap.held_until) + flap_memory;
  });
  const int machine = environment_.host.machine_of(rank);
  if (!flaps_.contains(machine) && flaps_.size() == suspect_limit) return;
  const auto [entry, is_new] = flaps_.try_emplace(machine);
  Flap& flap = entry->second;
  if (flap.view == view.number) return;

  if (!is_new && !flap.has_worked_since && view.has_member(flap.rank)) {
    flap.hold = std::clamp(2 * flap.hold, first_flap_hold, longest_flap_hold);
    flap.held_until = now + flap.hold;
  } else if (now >= flap.held_until + flap_probation) {
    flap.hold = {};
  }
  if (is_new || flap.confirmed != confirmed) {
    flap.confirmed = confirmed;
    flap.stalled_since = now;
    flap.losses = 0;
  }
  ++flap.losses;
  flap.rank = rank;
  flap.token = view.entries[rank.value].token;
  flap.view = view.number;
  flap.lost_at = now;
  flap.has_worked_since = false;
}

void FlapDamper::note_progress() {
  const View& view = *environment_.view;
  for (auto& [machine, flap] : flaps_) {
    if (flap.view == view.number || !view.has_participant(flap.rank)) continue;
    flap.has_worked_since = true;
    flap.held_until = std::min(flap.held_until, environment_.now);
  }
}

bool FlapDamper::distrusts(Rank rank) const {
  const auto flap = flaps_.find(environment_.host.machine_of(rank));
  return flap != flaps_.end() && environment_.now < flap->second.held_until;
}

void FlapDamper::describe(Promise& promise) const {
  for (const auto& [machine, flap] : flaps_) {
    if (environment_.now >= flap.held_until) continue;
    if (flap.losses >= hopeless_flap_count &&
        flap.lost_at - flap.stalled_since >= environment_.patience) {
      promise.suspects.push_back(flap.rank);
    } else {
      const auto age = static_cast<std::uint32_t>((environment_.now - flap.lost_at) / 1ms);
      promise.unreliable.push_back({flap.rank, age});
    }
  }
}

}  // namespace orrery::team
