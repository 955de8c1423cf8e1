#include "net/tcp/acceptor.hpp"

#include <poll.h>

#include <algorithm>

#include "base/error_deadline.hpp"
#include "os/send_progress.hpp"

extern bool knob_lane;
namespace orrery::net {
namespace {

constexpr int callers_per_round = 16;
/// A further try has had its round trip by then. The first is left to TCP.
constexpr TimeLimit life_of_further_try = at_most(600ms);
/// With so many under way, dials no longer insist, as each try takes a descriptor.
constexpr std::size_t most_dials_to_insist = 256;

bool has_caller(const Descriptor& listener) {
  pollfd asked{.fd = listener.get(), .events = POLLIN};
  return ::poll(&asked, 1, 0) > 0;
}

}  // namespace

Acceptor::Acceptor(const Secret& secret, Incarnation self, Descriptor listener,
                   const os::Poller& poller)
    : secret_(secret), self_(self), listener_(std::move(listener)), poller_(poller) {
  poller_.watch(listener_, EPOLLIN, {os::Source::stream_listener});
}

bool Acceptor::dial(const wire::NetworkAddress& address, const wire::Greeting& greeting,
                    Errand errand) {
  knob_lane = errand.lane.has_value();
  auto socket = os::dial_from(address_, address);
  knob_lane = false;
  if (!socket) return false;
  Greeter greeter{std::move(*socket), os::Handshake::as_dialler(secret_, greeting), errand};
  if (errand.insists) greeter.insists_on = address;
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
    return greeter.errand->machine == machine && greeter.errand->is_control() &&
           !greeter.insists_on && !greeter.is_further_try &&
           os::Flow::of(greeter.socket).is_unheard;
  });
}

void Acceptor::take_callers(Instant now) {
  for (int count = 0; count < callers_per_round; ++count) {
    Descriptor socket = os::accept_from(listener_);
    // The kernel gives this error even if nobody is calling.
    const bool out_of_descriptors = !socket && errno == EMFILE && has_caller(listener_);
    if (!socket && !out_of_descriptors) return;
    lacks_descriptor_ |= out_of_descriptors;
    if (out_of_descriptors && callers_.empty()) return poller_.ignore(listener_);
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
  if (done) os::widen_receive_window(greeter.socket);
  Ended ended{done ? std::move(greeter.socket) : Descriptor{}, greeter.errand,
              greeter.handshake.greeting(), greeter.handshake.seed()};
  acceptor.erase(found);
  return ended;
}

void Acceptor::tick(Instant now) {
  if (std::exchange(lacks_descriptor_, false))
    poller_.watch(listener_, EPOLLIN, {os::Source::stream_listener});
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
    if (dials_.size() >= most_dials_to_insist) first.insists_on.reset();
    if (!first.insists_on) continue;
    auto socket = os::dial_from(address_, *first.insists_on);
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
