#include "net/tcp/paths.hpp"

#include "base/error_deadline.hpp"
#include "os/warnings.hpp"

namespace orrery::net {
namespace {

/// A path that has missed one probe gets the others a tick apart.
constexpr int misses_of_failure = 5;
/// Among many peers, probes are about as rare as the renewals of leases.
constexpr TimeLimit probe_interval = at_most(80ms);
constexpr TimeLimit rare_probe_interval = at_most(400ms);
constexpr std::size_t few_peers = 64;
/// A path must answer for this long before it gets slices again.
constexpr Duration probation = 1s;
/// This ends before the core replaces the connection. Each later try of the path costs as much.
constexpr TimeLimit longest_stall = at_most(700ms);
constexpr Duration rest_after_stall = 30s;
constexpr int dials_of_failure = 4;

}  // namespace

Paths::Choice Paths::choose(const wire::NetworkAddress& agent, bool has_traffic) {
  if (!are_several()) return {};
  Peer& peer = peer_at(agent);
  peer.is_used |= has_traffic;
  const std::span paths = paths_to(peer);
  const auto best = std::ranges::min_element(paths, {}, [](const Path& path) {
    return std::pair{path.misses == misses_of_failure, path.avoided_until};
  });
  Choice choice{.best = static_cast<std::size_t>(best - paths.begin())};
  for (std::size_t card = 0; card < paths.size(); ++card) {
    const bool is_silent = paths[card].misses == misses_of_failure;
    choice.usable[card] = card == choice.best || (!is_silent && now_ >= paths[card].avoided_until);
  }
  return choice;
}

os::Route Paths::route(const wire::NetworkAddress& agent, std::size_t card) {
  return {own_.addresses[card], card == 0 ? agent : peer_at(agent).cards.addresses[card]};
}

std::vector<os::Route> Paths::routes(const wire::NetworkAddress& agent) {
  std::vector<os::Route> all(are_several() ? paths_to(peer_at(agent)).size() : 1);
  for (std::size_t card = 0; card < all.size(); ++card) all[card] = route(agent, card);
  return all;
}

void Paths::send(const wire::NetworkAddress& agent, ByteView datagram) {
  const std::size_t best = choose(agent).best;
  if (!doubts_all_) return udp_.send(best, route(agent, best).to, datagram);
  for (std::size_t card = 0; const os::Route& each : routes(agent))
    udp_.send(card++, each.to, datagram);
}

void Paths::note_stall(const wire::NetworkAddress& agent, std::size_t card, Duration length) {
  Peer& peer = peer_at(agent);
  const Path& path = peer.paths[card];
  peer.is_used |= length > 0ns;
  const bool probes_pass = now_ - path.unanswered_at > length && now_ - path.heard_at < length / 2;
  if (length >= longest_stall && probes_pass && now_ >= path.avoided_until)
    fail(peer, card, rest_after_stall);
}

void Paths::note_dial(const wire::NetworkAddress& agent, std::size_t card) {
  if (!are_several()) return;
  Peer& peer = peer_at(agent);
  if (peer.paths[card].heard_at <= peer.dialled_at) return;
  peer.dialled_at = now_;
  if (++peer.dials % dials_of_failure == 0) fail(peer, card, rest_after_stall);
}

void Paths::note_connection(const wire::NetworkAddress& agent) {
  if (are_several()) peer_at(agent).dials = 0;
}

/// An agent with one card answers too, as its predecessor may have had more.
void Paths::receive(std::size_t card, const wire::CardProbe& probe) {
  if (card >= probe.sender.size()) return;
  Peer& peer = peer_at(probe.sender.first());
  peer.cards = probe.sender;
  if (probe.has_stalled != 0) fail(peer, card, probation);
  const wire::CardProbe answer{own_, 1, peer.paths[card].avoided_until > now_ + probation};
  if (probe.is_answer == 0) return udp_.send(card, probe.sender.addresses[card], bytes_of(answer));
  peer.paths[card].heard_at = now_;
}

void Paths::tick(Instant now) {
  doubts_all_ = false;
  const Instant last_tick = std::exchange(now_, now);
  const auto is_heard = [&](const Path& path) { return path.heard_at == last_tick; };
  const Duration interval = peers_.size() > few_peers ? rare_probe_interval : probe_interval;
  for (auto& [agent, peer] : peers_) {
    // Another engine of this agent is reached through no card.
    if (peer.cards.first().host == own_.first().host) continue;
    const std::span paths = paths_to(peer);
    bool is_due = peer.is_used && now - peer.probed_at >= interval;
    const bool has_answered = std::ranges::any_of(paths, is_heard);
    for (std::size_t card = 0; has_answered && card < paths.size(); ++card) {
      Path& path = paths[card];
      path.misses = is_heard(path) ? 0 : std::min(path.misses + 1, misses_of_failure);
      if (path.misses == misses_of_failure) fail(peer, card, probation);
      is_due |= path.misses > 0 && path.misses < misses_of_failure;
    }
    if (!is_due) continue;
    peer.is_used = false;
    const Instant last_probe = std::exchange(peer.probed_at, now);
    for (std::size_t card = 0; card < paths.size(); ++card) {
      if (paths[card].heard_at < last_probe) paths[card].unanswered_at = now;
      udp_.send(card, peer.cards.addresses[card], bytes_of(wire::CardProbe{own_}));
    }
  }
}

/// The table's entry for a host holds for all its engines, and for whoever rejoins there.
Paths::Peer& Paths::peer_at(const wire::NetworkAddress& agent) {
  const auto [entry, is_new] = peers_.try_emplace({agent.host, agent.port}, Peer{.cards = agent});
  if (!is_new || agent.host == own_.first().host) return entry->second;
  for (const wire::Cards& cards : known_) {
    if (cards.first().host == agent.host) entry->second.cards = cards.at_port(agent.port);
  }
  return entry->second;
}

std::span<Paths::Path> Paths::paths_to(Peer& peer) const {
  return std::span{peer.paths}.first(std::min(own_.size(), peer.cards.size()));
}

void Paths::fail(Peer& peer, std::size_t card, Duration time) {
  peer.paths[card].avoided_until = std::max(peer.paths[card].avoided_until, now_ + time);
  if (warned_[card]) return;
  warned_.set(card);
  os::warn(fmt::format("the path from {} to {} has failed; the other cards carry its traffic",
                       os::to_string(own_.addresses[card]),
                       os::to_string(peer.cards.addresses[card])));
}

}  // namespace orrery::net
