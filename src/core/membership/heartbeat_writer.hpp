// Writes this machine's datagrams: pings, answers, and the notices that ride with them.
#pragma once

#include <map>
#include <optional>

#include "core/environment.hpp"
#include "core/membership/directory.hpp"
#include "core/membership/ping_limiter.hpp"
#include "wire/heartbeats.hpp"
#include "wire/team_news.hpp"

namespace orrery::core {

class HeartbeatWriter {
 public:
  /// What every heartbeat says of this machine. The fields are as in a Heartbeat.
  struct Tidings {
    bool roster_changed = false;
    std::vector<FailureList::Entry> failures;
    std::optional<Instant> oldest_pulse;  ///< Among the endpoints that are not in `failures`.
    std::size_t finished = 0;
    bool roll_call = false;
    std::uint8_t job_status = 0;
    bool farewell = false;
    std::uint8_t stop_status = 0;
    Duration gossip_until{};
    wire::TeamFate team_fate{};
    bool misses_nobody = false;
    bool does_last_work = false;
    bool last_work_is_lost = false;
    bool is_behind = false;
  };

  HeartbeatWriter(Environment& environment, Directory& directory);

  [[nodiscard]] Duration job_age() const { return environment_.host_now() - job_began_at_; }
  /// The age only ever rises by this, as after a pause that stopped the clock.
  void hear_job_age(Duration age);
  /// How much `hear_job_age` has added in all.
  [[nodiscard]] Duration adopted_age() const { return adopted_age_; }

  [[nodiscard]] std::uint64_t stamp() const;
  /// When the stamp that `pong` returns was made. Nothing if it can't be one of this agent's.
  [[nodiscard]] std::optional<Instant> ping_time(std::uint64_t pong) const;
  /// When the heartbeat was sent, by the age of the job. One of another job counts as sent just
  /// now.
  [[nodiscard]] Instant sending_time(const wire::Heartbeat& heartbeat) const;

  /// The longest silence of the endpoints that pongs don't list as failures.
  [[nodiscard]] Duration rank_silence() const {
    return environment_.now - tidings.oldest_pulse.value_or(environment_.now);
  }

  [[nodiscard]] wire::Heartbeat heartbeat_for(const Machine& machine) const;
  void send(const wire::NetworkAddress& address, const wire::Heartbeat& heartbeat,
            std::span<const wire::Notice> notices = {});
  /// Sends the usual heartbeat, which asks for no answer.
  void inform(const Machine& machine, std::span<const wire::Notice> notices = {}) {
    send(machine.agent_id.address, heartbeat_for(machine), notices);
  }
  /// For a heartbeat that something else than failures and notices follows.
  void send_with(const wire::NetworkAddress& address, const wire::Heartbeat& heartbeat,
                 ByteView payload) {
    transmit(address, heartbeat, payload, {});
  }
  /// Multicasts this agent's agent id, for machines that it has no address for.
  void advertise();
  /// Among many machines, the ping may have to wait for a later tick.
  void ping(Machine& machine);
  /// Once a tick: sends the pings that have waited, as far as the limits allow. So many leases can
  /// be renewed only by their own machines' pongs.
  void send_waiting_pings(std::size_t essential_leases);
  /// Whether this agent wants to look at more machines than it may ping.
  [[nodiscard]] bool has_too_many_suspects() const { return optional_pings_.has_backlog(); }
  /// The lease doesn't count this one, so nothing follows if it goes unanswered.
  void ping_unhurriedly(const Machine& machine);

  /// Notices gather, and `flush` sends them if it has not just sent others.
  /// Past the limit of a machine's queue they are dropped, as a lost datagram's would be.
  void tell(wire::MachineId machine, const wire::Notice& notice);
  void flush();

  Tidings tidings;

 private:
  [[nodiscard]] bool is_optional(const Machine& machine) const;
  void ping_now(Machine& machine);
  void send_notices(const Machine& machine, std::vector<wire::Notice>& queue);
  void describe_clock(wire::Heartbeat& heartbeat) const;
  void send_pong(const wire::NetworkAddress& address, wire::Heartbeat pong,
                 std::span<const wire::Notice> notices);
  void transmit(const wire::NetworkAddress& address, wire::Heartbeat heartbeat, ByteView payload,
                std::span<const wire::Notice> notices);

  Environment& environment_;
  Directory& directory_;
  Instant started_at_;
  Instant job_began_at_;
  Duration adopted_age_{};
  std::map<wire::MachineId, std::vector<wire::Notice>> outgoing_;
  wire::MachineId next_to_notify_;
  Instant notified_at_{-1h};
  PingLimiter essential_pings_{PingQueue::essential};
  PingLimiter optional_pings_{PingQueue::optional};
};

/// What the parts of the Detector work with. That makes one, and each starts from a copy of it.
struct DetectorPart {
  Environment& environment_;
  Directory& directory_;
  HeartbeatWriter& heartbeat_writer_;
  const std::vector<Machine*>& neighbours_;
};

}  // namespace orrery::core
