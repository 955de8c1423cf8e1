#include "agent/owner.hpp"

#include <poll.h>
#include <sys/socket.h>

#include "base/error_deadline.hpp"
#include "os/socket.hpp"

namespace orrery::agent {
namespace {

/// An owner hears from its agent this often.
constexpr TimeLimit pulse_interval = at_most(250ms);

}  // namespace

Owner::Owner(const Descriptor& socket, const os::Poller& poller, core::Engine& engine, Crew& crew,
             Instant now)
    : socket_(socket),
      poller_(poller),
      engine_(engine),
      crew_(crew),
      told_beginning_(now - engine.job_age()) {
  if (socket_) poller_.watch(socket_, EPOLLIN, {os::Source::owner});
}

template <Plain Packet>
bool Owner::send(const Packet& packet) {
  return os::send_some(socket_, bytes_of(packet), MSG_DONTWAIT) == sizeof(packet);
}

template <Plain Packet>
void Owner::tell(const Packet& news, Packet& told) {
  if (index_ == 0 && news != told && send(news)) told = news;
}

void Owner::tick(Instant now) {
  take_packets();
  tell_of_job_age(now);
  pulse(now);
  if (index_ > 0) return;
  if (!engine_.directory().self().agent_id.rejoined()) tell_of_rejoins();
  wire::StopOrder order = engine_.stop_order();
  if (order.passed_on != 0 && engine_.stop_may_reach_more()) order.passed_on = 0;
  tell(order, told_stop_);
  tell(engine_.team_news(), told_team_news_);
}

void Owner::tell_of_ending() {
  tell(engine_.team_news(), told_team_news_);
  if (index_ == 0) send(job_ending());
}

wire::JobEnding Owner::job_ending() const {
  wire::JobEnding ending = engine_.job_ending();
  ending.missing = engines_.machine_of(ending.missing);
  return ending;
}

void Owner::tell_of_job_age(Instant now) {
  const wire::JobBeginning news{now - engine_.job_age()};
  if (told_beginning_ - news.at < wire::JobBeginning::least_change) return;
  if (send(news)) told_beginning_ = news.at;
}

void Owner::tell_of_rejoins() {
  const core::Directory& directory = engine_.directory();
  for (const core::Machine* machine : directory.met()) {
    if (!directory.in_job(machine->id) || !machine->agent_id.rejoined()) continue;
    const wire::Rejoin news{engines_.machine_of(machine->id)};
    if (told_rejoins_.contains(news.machine)) continue;
    if (!send(news)) return;
    told_rejoins_.insert(news.machine);
  }
}

void Owner::tell_of_ending_so_far() {
  wire::JobEnding ending = job_ending();
  ending.provisional = 1;
  tell(ending, told_ending_);
}

/// Pulses for an owner that is paused must not take the room of the last packet.
void Owner::pulse(Instant now) {
  if (now - pulsed_at_ < pulse_interval || os::undelivered_bytes(socket_) > 0U) return;
  send(wire::Pulse{now});
  pulsed_at_ = now;
}

/// Another engine may have read them.
void Owner::take_packets() {
  for (ByteView packet : crew_.take_packets(index_)) {
    if (packet.size() == sizeof(wire::RankPause)) {
      engine_.rank_paused(take<wire::RankPause>(packet).value());
    } else if (packet.size() == sizeof(wire::StopOrder)) {
      // The ranks of a start that has been replaced are bound to fail.
      if (!engine_.successor()) engine_.order_stop(take<wire::StopOrder>(packet)->status);
    } else if (packet.size() == sizeof(wire::TeamNews)) {
      engine_.note_team_news(take<wire::TeamNews>(packet).value());
    } else if (const auto exit = take<wire::RankExit>(packet)) {
      engine_.rank_exited(*exit);
    }
  }
}

bool Owner::hear() {
  const bool says_more = crew_.read_from_owner(socket_);
  take_packets();
  if (says_more || has_finished_) return false;
  poller_.watch(socket_, 0, {os::Source::owner});
  // An owner that has died has not finished, and the other machines must not be told that it has.
  pollfd hangup{socket_.get()};
  has_finished_ = TEMP_FAILURE_RETRY(::poll(&hangup, 1, 0)) == 0;
  return has_finished_;
}

/// A rank may close a further endpoint at any time, so only the death of one is news.
void Owner::tell_of_departure(wire::PeerId endpoint) {
  wire::Departure news{Clock::now(), engines_.by_machine(endpoint).slot};
  if (!engine_.directory().is_rank(endpoint)) {
    const core::Endpoint* further = engine_.endpoints().in(endpoint.slot);
    if (further == nullptr || further->alive) return;
    news.slot = wire::no_slot;
    news.launched_as = further->owner.rank;
  }
  send(news);
}

}  // namespace orrery::agent
