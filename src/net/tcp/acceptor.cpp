#include "net/tcp/acceptor.hpp"

#include <poll.h>

#include <algorithm>

#include "base/error_deadline.hpp"
#include "os/send_progress.hpp"

namespace orrery::net {
namespace {

constexpr int callers_per_round = 16;
/// A further try has had its round trip by then. The first is left to TCP.
constexpr TimeLimit life_of_further_try = at_most(600ms);
/// A dial that waits for a busy agent has a keepalive answered within this.
constexpr TimeLimit longest_quiet = at_most(1500ms);

bool has_caller(const Descriptor& listener) {
  pollfd asked{.fd = listener.get(), .events = POLLIN};
  return ::poll(&asked, 1, 0) > 0;
}

}  // namespace

Acceptor::Acceptor(const Secret& secret, Incarnation self, os::AgentSockets& sockets,
                   const os::Poller& poller)
    : secret_(secret), self_(self), poller_(poller) {
  listeners_.push_back(std::move(sockets.streams));
  for (os::AgentSockets& card : sockets.further) listeners_.push_back(std::move(card.streams));
  watch_listeners();
}

void Acceptor::watch_listeners() {
  for (std::size_t card = 0; card < listeners_.size(); ++card)
    poller_.watch(listeners_[card], EPOLLIN, {os::Source::stream_listener, card});
}

bool Acceptor::dial(const os::Route& route, const wire::Greeting& greeting, Errand errand) {
  auto socket = os::dial_from(route.from, route.to,
                              errand.lane ? os::Traffic::slices : os::Traffic::messages);
  if (!socket) return false;
  if (errand.is_control()) os::set_keepalive(*socket, true);
  Greeter greeter{std::move(*socket), os::Handshake::as_dialler(secret_, greeting), errand};
  if (errand.insists) greeter.insists_on = route;
  watch(++last_number_, greeter);
  dials_.emplace(last_number_, std::move(greeter));
  return true;
}

void Acceptor::cancel_dials(wire::MachineId machine) {
  std::erase_if(dials_, [&](const auto& entry) { return entry.second.errand->machine == machine; });
}

bool Acceptor::dial_is_unheard(wire::MachineId machine) const {
  return std::ranges::any_of(dials_, [&](const auto& entry) {
    const Greeter& greeter = entry.second;
    if (greeter.errand->machine != machine || !greeter.errand->is_control()) return false;
    const os::Flow flow = os::Flow::of(greeter.socket);
    return !greeter.insists_on && !greeter.is_further_try &&
           (flow.is_unheard || flow.acknowledged_ago > longest_quiet);
  });
}

void Acceptor::take_callers(std::size_t card, Instant now) {
  const Descriptor& listener = listeners_[card];
  for (int count = 0; count < callers_per_round; ++count) {
    Descriptor socket = os::accept_from(listener);
    // The kernel gives this error even if nobody is calling.
    const bool out_of_descriptors = !socket && errno == EMFILE && has_caller(listener);
    if (!socket && !out_of_descriptors) return;
    lacks_descriptor_ |= out_of_descriptors;
    if (out_of_descriptors && callers_.empty()) return poller_.ignore(listener);
    if (callers_.size() == caller_limit || out_of_descriptors) {
      callers_.erase(callers_.begin());
    }
    if (!socket) return;
    Greeter greeter{std::move(socket), os::Handshake::as_acceptor(secret_, self_), {}, now};
    watch(++last_number_, greeter);
    callers_.emplace(last_number_, std::move(greeter));
  }
}

std::optional<Acceptor::Ended> Acceptor::advance(std::uint64_t number) {
  auto& acceptor = dials_.contains(number) ? dials_ : callers_;
  const auto found = acceptor.find(number);
  if (found == acceptor.end()) return std::nullopt;
  Greeter& greeter = found->second;
  if (greeter.errand && std::exchange(greeter.errand->insists, false))
    end_other_tries(number, greeter);
  const auto done = greeter.handshake.advance(greeter.socket);
  if (done && !*done) {
    watch(number, greeter);
    return std::nullopt;
  }
  poller_.ignore(greeter.socket);
  if (greeter.errand && greeter.errand->is_control()) os::set_keepalive(greeter.socket, false);
  if (done) os::widen_receive_window(greeter.socket);
  Ended ended{done ? std::move(greeter.socket) : Descriptor{}, greeter.errand,
              greeter.handshake.greeting(), greeter.handshake.seed()};
  acceptor.erase(found);
  return ended;
}

void Acceptor::tick(Instant now) {
  if (std::exchange(lacks_descriptor_, false)) watch_listeners();
  while (!callers_.empty() && now - callers_.begin()->second.started_at > caller_patience) {
    callers_.erase(callers_.begin());
  }
  insist(now);
}

void Acceptor::insist(Instant now) {
  std::erase_if(dials_, [&](const auto& entry) {
    return entry.second.is_further_try && now - entry.second.started_at > life_of_further_try;
  });
  for (auto& [number, first] : dials_) {
    if (!first.insists_on) continue;
    auto socket = os::dial_from(first.insists_on->from, first.insists_on->to);
    if (!socket) continue;
    Greeter further{std::move(*socket), first.handshake, first.errand, now, std::nullopt, true};
    watch(++last_number_, further);
    dials_.emplace(last_number_, std::move(further));
  }
}

/// No try has sent anything yet, so the nonce that they share is used once.
void Acceptor::end_other_tries(std::uint64_t number, Greeter& heard) {
  heard.insists_on.reset();
  heard.is_further_try = false;
  std::erase_if(dials_, [&](const auto& entry) {
    const Errand& errand = *entry.second.errand;
    return entry.first != number && errand.machine == heard.errand->machine && errand.is_control();
  });
}

void Acceptor::watch(std::uint64_t number, const Greeter& greeter) {
  poller_.watch(greeter.socket, greeter.handshake.wants_to_write() ? EPOLLOUT : EPOLLIN,
                {os::Source::greeter, number});
}

}  // namespace orrery::net
