#include "net/tcp/knocker.hpp"

#include <algorithm>

#include "base/error_deadline.hpp"
#include "os/send_progress.hpp"

namespace orrery::net {
namespace {

/// Each takes a descriptor.
constexpr std::size_t most_tries = 512;
/// A packet that has been sent is left to TCP, and to a slow agent, for this long.
constexpr TimeLimit time_to_answer = at_most(2s);
/// Knocks that only an agent has yet to answer would pile up in its queue of callers.
constexpr TimeLimit interval_at_slow_agent = at_most(1s);

/// Descriptors are numbered lowest first. The last few are left for endpoints that attach.
bool is_among_the_last(const Descriptor& socket) {
  constexpr std::uint64_t kept = 64;
  return socket.get() + kept >= open_file_limit();
}

}  // namespace

void Knocker::knock(wire::MachineId machine, const os::Route& route, const core::Knock& knock) {
  const Instant now = Clock::now();
  if (tries_.size() >= most_tries || waits_for_agent(machine, now)) return;
  auto socket = os::dial_from(route.from, route.to);
  if (!socket || is_among_the_last(*socket)) return;
  os::abort_on_close(*socket);
  poller_.watch(*socket, EPOLLOUT, {os::Source::knock, ++last_number_});
  tries_.emplace(last_number_, Try{machine, std::move(*socket),
                                   os::Handshake::as_dialler(secret_, knock.greeting), knock.at,
                                   now, knock.patience});
}

std::optional<Instant> Knocker::take_answer(wire::MachineId machine) {
  const auto answer = answers_.extract(machine);
  return answer ? std::optional{answer.mapped()} : std::nullopt;
}

void Knocker::advance(std::uint64_t number, Instant now) {
  const auto found = tries_.find(number);
  if (found == tries_.end()) return;
  Try& ready = found->second;
  if (!ready.sent_at && send(ready, now))
    return poller_.watch(ready.socket, EPOLLIN, {os::Source::knock, number});
  const auto answered = ready.sent_at ? ready.handshake.advance(ready.socket) : failure("unsent");
  if (answered && !*answered) return;
  if (answered) {
    const wire::MachineId machine = ready.machine;
    answers_[machine] = ready.knocked_at;
    std::erase_if(tries_, [&](const auto& entry) { return entry.second.machine == machine; });
  } else {
    tries_.erase(found);
  }
}

void Knocker::tick(Instant now) {
  std::erase_if(tries_, [&](const auto& entry) {
    const Try& each = entry.second;
    return now >= (each.sent_at ? *each.sent_at + time_to_answer : each.dialled_at + each.patience);
  });
}

/// Large packets go twice in a round trip at most, so that they don't fill a slow link's queue.
bool Knocker::send(Try& sending, Instant now) {
  const Instant since = now - (now - sending.dialled_at) / 2;
  const bool is_too_soon = std::ranges::any_of(tries_, [&](const auto& entry) {
    return entry.second.machine == sending.machine && entry.second.sent_at > since;
  });
  if (is_too_soon || !sending.handshake.knock(sending.socket)) return false;
  sending.sent_at = now;
  return true;
}

bool Knocker::waits_for_agent(wire::MachineId machine, Instant now) const {
  return std::ranges::any_of(tries_, [&](const auto& entry) {
    const Try& each = entry.second;
    return each.machine == machine && each.sent_at > now - interval_at_slow_agent &&
           !os::Flow::of(each.socket).has_undelivered;
  });
}

}  // namespace orrery::net
