#include "launch/acceptor.hpp"

namespace orrery::launch {
namespace {

bool spells_loopback(std::string_view text) {
  return text.starts_with("127.") || text.starts_with("[") || text.starts_with("localhost:");
}

Outcome<Descriptor> listen_at_first_address(const JobPlan& plan) {
  if (plan.options.attempt) return Descriptor(plan.options.attempt->meeting_point);
  const wire::NetworkAddress& first = plan.contacts.front();
  if (!os::is_loopback(first) || spells_loopback(plan.options.meet)) return os::listen_at(first);
  // This serves both families, but not every kernel has IPv6.
  if (auto listener = os::listen_at({.port = first.port})) return listener;
  return os::resolve(fmt::format("0.0.0.0:{}", first.port)).and_then(os::listen_at);
}

}  // namespace

Outcome<MeetingPoint> open_meeting_point(const JobPlan& plan) {
  return listen_at_first_address(plan).map([&plan](Descriptor first) {
    MeetingPoint listeners;
    listeners.push_back(std::move(first));
    // This host may lack the name's further addresses, or serve them through the first listener.
    std::vector further(plan.contacts.begin() + 1, plan.contacts.end());
    if (plan.listen && plan.listen->size() > 1) {
      for (const auto& card : plan.listen->all())
        further.push_back({card.host, plan.contacts[0].port});
    }
    for (const wire::NetworkAddress& address : further) {
      if (auto listener = os::listen_at(address)) listeners.push_back(std::move(*listener));
    }
    return listeners;
  });
}

Acceptor::Acceptor(EventLoop& loop, MeetingPoint listeners, const Secret& secret, Admit admit)
    : loop_(loop), listeners_(std::move(listeners)), secret_(secret), admit_(std::move(admit)) {
  for (const Descriptor& listener : listeners_)
    loop_.watch(listener, [this, &listener] { accept(listener); });
}

Acceptor::~Acceptor() {
  while (!strangers_.empty()) remove(strangers_.begin());
  for (const Descriptor& listener : listeners_) loop_.forget(listener);
}

void Acceptor::accept(const Descriptor& listener) {
  Descriptor socket = os::accept_from(listener);
  if (!socket) return;
  if (strangers_.size() == stranger_limit) remove(strangers_.begin());
  const auto stranger =
      strangers_.emplace_hint(strangers_.end(), arrivals_++,
                              Stranger{std::move(socket), os::Handshake::as_acceptor(secret_)});
  if (meeting_is_over_) stranger->second.handshake.refuse_newcomers();
  loop_.watch(stranger->second.socket, [this, stranger] { advance(stranger); });
}

void Acceptor::advance(Strangers::iterator stranger) {
  auto& [socket, handshake] = stranger->second;
  const auto done = handshake.advance(socket);
  if (done && !*done) return loop_.watch_writability(socket, handshake.wants_to_write());
  const wire::Greeting greeting = handshake.greeting();
  const bool welcome = done && greeting.purpose == wire::Purpose::meeting;
  Descriptor connection = remove(stranger);
  if (welcome) admit_(std::move(connection), greeting);
}

Descriptor Acceptor::remove(Strangers::iterator stranger) {
  loop_.forget(stranger->second.socket);
  return std::move(strangers_.extract(stranger).mapped().socket);
}

}  // namespace orrery::launch
