#include "team/protocol/flap_damper.hpp"

#include <algorithm>
#include <utility>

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
  const int machine = environment_.machine_of(rank);
  if (machine == environment_.machine_of(environment_.self.rank)) return;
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
  flap.has_worked_since = flap.passes_probes = false;
  flap.probe_at = now;
  flap.probe_interval = first_probe_interval;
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
  const auto flap = flaps_.find(environment_.machine_of(rank));
  if (flap == flaps_.end() || environment_.now >= flap->second.held_until) return false;
  return !flap->second.passes_probes || !environment_.view->lacks_copies;
}

void FlapDamper::describe(Promise& promise) const {
  for (const auto& [machine, flap] : flaps_) {
    if (environment_.now >= flap.held_until) continue;
    if (flap.losses >= (flap.passes_probes ? hopeless_outage_count : hopeless_flap_count) &&
        flap.lost_at - flap.stalled_since >= environment_.patience) {
      promise.suspects.push_back(flap.rank);
    } else {
      const auto age = static_cast<std::uint32_t>((environment_.now - flap.lost_at) / 1ms);
      promise.unreliable.push_back({flap.rank, age, flap.passes_probes});
    }
  }
}

void FlapDamper::send_due_probes() {
  for (auto& [machine, flap] : flaps_) {
    if (environment_.now < probe_due_at(flap)) continue;
    // The rank that was lost may be dead, and any other on its machine is behind the same path.
    const std::vector<Rank> ends = environment_.reachable(environment_.layout().ranks_on(machine));
    flap.probe_at = environment_.now + (ends.empty() ? first_probe_interval : flap.probe_interval);
    if (ends.empty()) continue;
    flap.probe_interval = std::min(2 * flap.probe_interval, longest_probe_interval);
    environment_.send(ends.front(),
                      Probe{.failed_in = flap.view,
                            .padding = std::make_shared<std::vector<std::byte>>(probe_bytes)});
  }
}

Instant FlapDamper::next_probe_at() const {
  Instant first = never;
  for (const auto& [machine, flap] : flaps_) first = std::min(first, probe_due_at(flap));
  return first;
}

bool FlapDamper::hear(Rank from, Probe probe) {
  if (!std::exchange(probe.is_answer, true)) {
    environment_.send(from, std::move(probe));
    return false;
  }
  const auto flap = flaps_.find(environment_.machine_of(from));
  return flap != flaps_.end() && flap->second.view == probe.failed_in &&
         !std::exchange(flap->second.passes_probes, true);
}

Instant FlapDamper::probe_due_at(const Flap& flap) const {
  return flap.passes_probes || environment_.now >= flap.held_until ? never : flap.probe_at;
}

}  // namespace orrery::team
