// Writes this machine's datagrams: pings, answers, and the notices that ride with them.
#pragma once

#include <map>
#include <optional>

#include "core/environment.hpp"
#include "core/membership/directory.hpp"
#include "wire/heartbeats.hpp"

namespace orrery::core {

/// News is repeated this often, for as long as it matters.
inline constexpr Duration news_interval = 1100ms;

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

  [[nodiscard]] wire::Heartbeat heartbeat_for(const Machine& machine) const;
  void send(const wire::NetworkAddress& address, const wire::Heartbeat& heartbeat,
            std::span<const wire::Notice> notices = {});
  /// Multicasts this agent's agent id, for machines that it has no address for.
  void advertise();
  void ping(Machine& machine);
  /// The lease doesn't count this one, so nothing follows if it goes unanswered.
  void ping_unhurriedly(const Machine& machine);

  /// Notices gather, and `flush` sends them if it has not just sent others.
  void tell(wire::MachineId machine, const wire::Notice& notice) {
    outgoing_[machine].push_back(notice);
  }
  void flush();

  Tidings tidings;

 private:
  void describe_clock(wire::Heartbeat& heartbeat) const;
  void send_pong(const wire::NetworkAddress& address, wire::Heartbeat pong,
                 std::span<const wire::Notice> notices);
  void transmit(const wire::NetworkAddress& address, wire::Heartbeat heartbeat,
                std::span<const wire::Failure> failures, std::span<const wire::Notice> notices);

  Environment& environment_;
  Directory& directory_;
  Instant started_at_;
  Instant job_began_at_;
  Duration adopted_age_{};
  std::map<wire::MachineId, std::vector<wire::Notice>> outgoing_;
  Instant notified_at_{-1h};
};

}  // namespace orrery::core
