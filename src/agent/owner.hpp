// The socket to the launcher that has started this agent. The launcher tells of its ranks' exits
// and pauses, and the agent tells it what the other machines have said about the job.
#pragma once

#include <set>

#include "agent/crew.hpp"
#include "core/engine.hpp"
#include "os/poller.hpp"

namespace orrery::agent {

/// No call waits. What a full socket has no room for at one tick is sent at a later one.
class Owner {
 public:
  /// The socket is empty if ranks have started the agent. No other method may be called then.
  Owner(const Descriptor& socket, const os::Poller& poller, core::Engine& engine, Crew& crew,
        Instant now);
  explicit operator bool() const { return static_cast<bool>(socket_); }

  /// Passes on all that has come. Returns true, once, when the launcher has said that no further
  /// rank will start.
  [[nodiscard]] bool hear();
  void tick(Instant now);
  void tell_of_departure(wire::PeerId endpoint);
  void tell_of_ending_so_far();
  /// This is the agent's last packet.
  void tell_of_ending();

 private:
  template <Plain Packet>
  bool send(const Packet& packet);
  template <Plain Packet>
  void tell(const Packet& news, Packet& told);
  void take_packets();
  [[nodiscard]] wire::JobEnding job_ending() const;
  void tell_of_job_age(Instant now);
  void tell_of_rejoins();
  void pulse(Instant now);

  const Descriptor& socket_;
  const os::Poller& poller_;
  core::Engine& engine_;
  Crew& crew_;
  const wire::EngineMap engines_ = engine_.directory().engines();
  /// The first engine speaks for the machine, and any other only of its ranks and of the time.
  const std::size_t index_ = engines_.index_of(engine_.directory().self().id);
  Instant told_beginning_;
  std::set<wire::MachineId> told_rejoins_;
  wire::StopOrder told_stop_;
  wire::TeamNews told_team_news_;
  wire::JobEnding told_ending_;
  Instant pulsed_at_;
  bool has_finished_ = false;
};

}  // namespace orrery::agent
