#include "core/membership/heartbeat_writer.hpp"

#include "wire/job_table.hpp"

namespace orrery::core {
namespace {

/// The first news goes at once. What follows it gathers, so that many notices share a datagram.
constexpr TimeLimit notice_interval = at_most(40ms);
/// Each time, a machine is sent one datagram of notices for so many machines of a large job. That
/// passes on two notices about every machine before they are repeated.
constexpr std::size_t machines_per_datagram_of_notices = 200;
/// A machine's queue holds what can be sent in so many turns.
constexpr std::size_t queued_turns_of_notices = 50;
/// Each time, so many machines beyond the neighbours get their notices. They take turns.
constexpr std::size_t others_notified_in_a_turn = 16;

/// Pings that hearsay can replace get this many turns in a tick, or fewer in an agent that is
/// behind.
constexpr std::size_t optional_pings_in_a_tick = 16;
constexpr std::size_t optional_pings_when_behind = 4;
/// The other pings get this many, and enough more to go round all their leases in
/// `ticks_for_a_round`.
constexpr std::size_t essential_pings_in_a_tick = 16;
constexpr std::size_t burst_of_essential_pings = few_machines;
constexpr std::size_t ticks_for_a_round = 8;
static_assert(is_shorter(2 * ticks_for_a_round * tick_interval, timing::time_to_renew),
              "after a harmless cut, each lease has two turns, or one if the agent is behind");

std::size_t notices_in_a_turn(const Directory& directory) {
  // A small job has few machines to tell of, but each may have thousands of departures.
  const std::size_t datagrams = directory.is_large_job()
                                    ? 1 + directory.job_size() / machines_per_datagram_of_notices
                                    : few_machines;
  return datagrams * wire::notices_per_heartbeat;
}

}  // namespace

HeartbeatWriter::HeartbeatWriter(Environment& environment, Directory& directory)
    : tidings{.roll_call = !directory.self().agent_id.original()},
      environment_(environment),
      directory_(directory),
      started_at_(environment.now),
      job_began_at_(environment.now - directory.job_age_at_start()) {}

void HeartbeatWriter::hear_job_age(Duration age) {
  if (age <= job_age() || age >= wire::job_age_limit) return;
  adopted_age_ += age - job_age();
  job_began_at_ = environment_.host_now() - age;
}

std::uint64_t HeartbeatWriter::stamp() const {
  return static_cast<std::uint64_t>((environment_.now - started_at_).count()) + 1;
}

std::optional<Instant> HeartbeatWriter::ping_time(std::uint64_t pong) const {
  if (pong == 0 || pong > stamp()) return std::nullopt;
  return started_at_ + Duration(pong - 1);
}

Instant HeartbeatWriter::sending_time(const wire::Heartbeat& heartbeat) const {
  if (heartbeat.sender.job != directory_.self().agent_id.job) return environment_.now;
  return environment_.now - std::max(job_age() - std::max(heartbeat.job_age, 0ns), 0ns);
}

wire::Heartbeat HeartbeatWriter::heartbeat_for(const Machine& machine) const {
  const Link& link = machine.link;
  const auto waited = static_cast<std::uint8_t>(
      1 + std::min<Duration::rep>(link.stall.age() / wire::waiting_unit, UINT8_MAX - 1));
  return {.sender = directory_.self().agent_id,
          .wanted = machine.agent_id.incarnation,
          .job_age = job_age(),
          .epoch = link.epoch,
          .connection = link.connection_number,
          .roster_changed = tidings.roster_changed,
          .finished = static_cast<std::uint16_t>(tidings.finished),
          .wants_connection =
              link.wanted() && link.connection == ConnectionState::none ? waited : std::uint8_t{0},
          .roll_call = tidings.roll_call,
          .black_hole = link.ended_in_black_hole(),
          .job_status = tidings.job_status,
          .farewell = tidings.farewell,
          .misses_nobody = tidings.misses_nobody,
          .does_last_work = tidings.does_last_work,
          .last_work_is_lost = tidings.last_work_is_lost,
          .team_fate = static_cast<std::uint8_t>(tidings.team_fate),
          .is_behind = tidings.is_behind,
          .stop_status = tidings.stop_status,
          .stalled = link.ended_in_stall(),
          .may_become_idle = link.idleness.may_become_idle()};
}

void HeartbeatWriter::send(const wire::NetworkAddress& address, const wire::Heartbeat& heartbeat,
                           std::span<const wire::Notice> notices) {
  heartbeat.pong != 0 ? send_pong(address, heartbeat, notices)
                      : transmit(address, heartbeat, {}, notices);
}

/// A pong renews a lease, so it has to tell of every endpoint that the lease doesn't vouch for.
void HeartbeatWriter::send_pong(const wire::NetworkAddress& address, wire::Heartbeat pong,
                                std::span<const wire::Notice> notices) {
  const Instant now = environment_.now;
  pong.roster_changed = tidings.roster_changed;
  pong.silence_ms = wire::in_age_units(rank_silence());
  std::span rest{std::as_const(tidings.failures)};
  do {
    std::array<wire::Failure, wire::failures_per_heartbeat> part;
    pong.failures = static_cast<std::uint8_t>(std::min(rest.size(), part.size()));
    for (std::size_t index = 0; index < pong.failures; ++index) {
      part[index] = rest[index].failure;
      part[index].age_ms = wire::in_age_units(now - rest[index].silent_since);
    }
    rest = rest.subspan(pong.failures);
    pong.more_parts = !rest.empty();
    transmit(address, pong, std::as_bytes(std::span{part}.first(pong.failures)), notices);
    ++pong.part;
    pong.stamp = 0;
  } while (!rest.empty());
}

/// Notices that the payload leaves no room for are left out.
void HeartbeatWriter::transmit(const wire::NetworkAddress& address, wire::Heartbeat heartbeat,
                               ByteView payload, std::span<const wire::Notice> notices) {
  describe_clock(heartbeat);
  heartbeat.gossip_until = tidings.gossip_until;
  std::array<std::byte, wire::heartbeat_limit> datagram;
  const std::size_t room = datagram.size() - sizeof(heartbeat) - payload.size();
  notices = notices.first(std::min(notices.size(), room / sizeof(wire::Notice)));
  std::size_t length = 0;
  for (const ByteView part : {bytes_of(heartbeat), payload, std::as_bytes(notices)}) {
    copy_bytes(datagram.data() + length, part);
    length += part.size();
  }
  environment_.network.send_datagram(address, ByteView{datagram}.first(length));
}

void HeartbeatWriter::describe_clock(wire::Heartbeat& heartbeat) const {
  heartbeat.uptime_ms = static_cast<std::uint32_t>((environment_.host_now() - started_at_) / 1ms);
  heartbeat.seated_over = directory_.seated_over();
  heartbeat.adopted_age = adopted_age_;
}

void HeartbeatWriter::advertise() {
  wire::Heartbeat heartbeat{
      .sender = directory_.self().agent_id, .wanted = wire::anybody, .job_age = job_age()};
  describe_clock(heartbeat);
  environment_.network.multicast(bytes_of(heartbeat));
}

/// The pings of neighbours, the renewals of links and the search for lost machines each have a rate
/// of their own, which no failure can raise.
void HeartbeatWriter::ping(Machine& machine) {
  const bool has_few = !directory_.is_large_job() && directory_.met().size() <= few_machines;
  const bool renews_link = machine.link.is_in_use() && machine.lease.unanswered() == 0 &&
                           machine.lease.due(environment_.now);
  if (has_few || machine.neighbour || renews_link || machine.link.state == LinkState::lost ||
      (is_optional(machine) ? optional_pings_ : essential_pings_).admit(machine)) {
    ping_now(machine);
  }
}

void HeartbeatWriter::send_waiting_pings(std::size_t essential_leases) {
  const bool is_behind = tidings.is_behind;
  const std::size_t essential = essential_pings_in_a_tick + essential_leases / ticks_for_a_round;
  essential_pings_.refill(is_behind ? essential / 2 : essential,
                          is_behind ? 0 : burst_of_essential_pings);
  const auto is_not_lost = [](const Machine& machine) {
    return machine.link.state != LinkState::lost;
  };
  while (Machine* machine = essential_pings_.next(is_not_lost)) ping_now(*machine);

  const bool gossips = job_age() < tidings.gossip_until;
  optional_pings_.refill(is_behind ? optional_pings_when_behind : optional_pings_in_a_tick,
                         gossips ? 0 : PingLimiter::burst);
  const auto is_due = [&](const Machine& machine) {
    return is_not_lost(machine) && machine.lease.held() && machine.lease.due(environment_.now);
  };
  while (Machine* machine = optional_pings_.next(is_due)) ping_now(*machine);
}

/// Whether gossip or a later try will do, if the ping is not sent or not answered.
bool HeartbeatWriter::is_optional(const Machine& machine) const {
  if (!directory_.is_large_job() || !directory_.in_job(machine.id)) return false;
  return machine.accepts_hearsay() || (machine.link.state == LinkState::lost && !machine.neighbour);
}

void HeartbeatWriter::ping_now(Machine& machine) {
  wire::Heartbeat heartbeat = heartbeat_for(machine);
  heartbeat.optional = is_optional(machine);
  heartbeat.stamp = stamp();
  machine.lease.pinged(environment_.now);
  send(machine.agent_id.address, heartbeat);
}

void HeartbeatWriter::ping_unhurriedly(const Machine& machine) {
  wire::Heartbeat heartbeat = heartbeat_for(machine);
  heartbeat.stamp = stamp();
  heartbeat.unhurried = 1;
  send(machine.agent_id.address, heartbeat);
}

void HeartbeatWriter::tell(wire::MachineId machine, const wire::Notice& notice) {
  std::vector<wire::Notice>& queue = outgoing_[machine];
  if (queue.size() < queued_turns_of_notices * notices_in_a_turn(directory_))
    queue.push_back(notice);
}

void HeartbeatWriter::flush() {
  if (outgoing_.empty() || environment_.now - notified_at_ < notice_interval) return;
  notified_at_ = environment_.now;
  std::size_t others_left = directory_.is_large_job() ? others_notified_in_a_turn : SIZE_MAX;
  const wire::MachineId first = std::exchange(next_to_notify_, {});
  for (auto& [id, notices] : outgoing_) {
    const Machine& machine = directory_[id];
    if (!machine.neighbour) {
      if (id < first || others_left == 0) continue;
      if (--others_left == 0) next_to_notify_ = {static_cast<std::uint16_t>(id.value + 1)};
    }
    send_notices(machine, notices);
  }
  std::erase_if(outgoing_, [](const auto& entry) { return entry.second.empty(); });
}

/// Takes one turn's notices from the queue.
void HeartbeatWriter::send_notices(const Machine& machine, std::vector<wire::Notice>& queue) {
  const auto turn = std::span{queue}.first(std::min(queue.size(), notices_in_a_turn(directory_)));
  for (std::span rest = turn; !rest.empty();) {
    const std::size_t count = std::min(rest.size(), wire::notices_per_heartbeat);
    inform(machine, rest.first(count));
    rest = rest.subspan(count);
  }
  queue.erase(queue.begin(), queue.begin() + std::ssize(turn));
}

}  // namespace orrery::core
