#include "core/transfer/rota.hpp"

#include <ranges>

namespace orrery::core {
namespace {

/// How long an invited party is waited for, beyond two round trips.
constexpr Duration patience = 20ms;
constexpr int most_resumes = 8;
/// Whoever is put off asks again at each tick, so nobody waits in a line that has been idle so
/// long.
constexpr Duration idle_lifetime = 2s;

Duration time_to_come(const Machine& machine) {
  return 2 * machine.lease.round_trip() + patience;
}

}  // namespace

bool Rota::Line::owes_a_turn() const {
  return std::ranges::any_of(waiting,
                             [&](const auto& entry) { return !slow.contains(entry.first); });
}

bool Rota::admits(SessionId session, Party party) {
  const auto must_give_way = [&](const Line& line) {
    return line.slow.contains(party) && line.owes_a_turn() && environment_.now < line.open_until;
  };
  const auto found = lines_.find(session);
  const bool refused = environment_.host.is_held_up(session) ||
                       (found != lines_.end() && must_give_way(found->second));
  refused ? note_put_off(session, party) : note_served(session, party);
  return !refused;
}

void Rota::note_put_off(SessionId session, Party party) {
  line_for(session).waiting[party] = 0;
}

void Rota::note_served(SessionId session, Party party) {
  const auto found = lines_.find(session);
  if (found == lines_.end()) return;
  Line& line = found->second;
  const bool was_waiting = line.waiting.erase(party) > 0;
  if (environment_.host.is_held_up(session)) return;
  if (was_waiting) {
    // The long round trip of one that has come is no reason to wait for the rest.
    Instant needed = environment_.now;
    for (const Party& other : line.waiting | std::views::keys) {
      if (needed >= line.open_until) break;
      if (line.slow.contains(other)) continue;
      needed = std::max(needed, environment_.now + time_to_come(directory_[other.peer.machine]));
    }
    line.open_until = std::min(line.open_until, needed);
  }
  if (!line.owes_a_turn() || environment_.now >= line.open_until) dissolve(session);
}

void Rota::note_slow(SessionId session, Party party) {
  line_for(session).slow.insert(party);
}

void Rota::holdup_ended(SessionId session) {
  const auto found = lines_.find(session);
  if (found == lines_.end()) return;
  Line& line = found->second;
  std::erase_if(line.waiting, [](const auto& entry) { return entry.second >= most_resumes; });
  if (!line.owes_a_turn()) return dissolve(session);
  std::vector<Party> next;
  Duration longest{};
  for (auto& [party, resumes] : line.waiting) {
    if (line.slow.contains(party)) continue;
    ++resumes;
    next.push_back(party);
    longest = std::max(longest, time_to_come(directory_[party.peer.machine]));
  }
  line.used_at = environment_.now;
  line.open_until = environment_.now + longest;
  invite(next);
}

void Rota::tick() {
  std::erase_if(lines_, [&](const auto& entry) {
    return environment_.now - entry.second.used_at > idle_lifetime;
  });
}

Rota::Line& Rota::line_for(SessionId session) {
  Line& line = lines_[session];
  line.used_at = environment_.now;
  return line;
}

void Rota::dissolve(SessionId session) {
  const auto line = lines_.extract(session);
  std::vector<Party> rest;
  for (const auto& [party, resumes] : line.mapped().waiting) rest.push_back(party);
  invite(rest);
}

/// The host offers a rank's commands by itself.
void Rota::invite(const std::vector<Party>& parties) {
  std::set<wire::MachineId> machines;
  for (const auto& [need, peer] : parties) {
    if (need != Need::commands)
      machines.insert(need == Need::landings ? directory_.self().id : peer.machine);
  }
  for (const wire::MachineId machine : machines)
    links_.reply(directory_[machine], wire::ResumeFrame{.resume = wire::Resume::retries});
}

}  // namespace orrery::core
