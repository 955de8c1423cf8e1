// One real engine, with its ranks and its peers played by the caller.
#pragma once

#include "core/engine.hpp"
#include "fuzz/checking_host.hpp"

namespace orrery::fuzz {

/// The engine is machine 1 of three with two ranks each. Machine 0 dials it, and it dials
/// machine 2.
class Rig {
 public:
  static constexpr wire::MachineId self{1};
  static constexpr std::array<wire::MachineId, 2> peers{{{0}, {2}}};

  struct Process {
    core::SessionId session;
    core::Endpoint* endpoint = nullptr;  ///< Null if it has ended or was refused.
  };

  static wire::AgentId agent_id_of(wire::MachineId machine);
  static std::shared_ptr<const wire::JobTable> job_table();

  explicit Rig(const Settings& settings = {});

  Process attach(wire::Slot slot, bool survivor = false);
  /// Whether the engine may still be told of this process.
  bool attached(const Process& process) const {
    return process.endpoint != nullptr && host.sessions.contains(process.session);
  }
  /// A malformed record ends the process, as it does in the agent.
  void command(Process& process, ByteView record);
  /// The matcher reads its notices, and the agent takes its commands, until neither has any left.
  void run_matcher(Process& process);
  MatchingRank& rank_of(const Process& process) { return *host.sessions.at(process.session).rank; }
  void kill(Process& process);

  /// What an honest peer would say on a new connection.
  wire::Hello hello_from(wire::MachineId machine);
  /// Through the dial that is waiting, or else as a caller.
  void connect(wire::MachineId machine, const wire::Hello& hello);
  void send_roster(wire::MachineId machine);
  /// Stream bytes. What makes no whole frame waits for more.
  void receive(wire::MachineId machine, ByteView bytes);
  /// A beat that renews the lease.
  wire::Heartbeat heartbeat_from(wire::MachineId machine);

  /// Each takes the `choice`-th of the slices at that stage, if there is any.
  void finish_sending(wire::MachineId machine, std::size_t choice, Cause cause);
  void start_landing(wire::MachineId machine, std::size_t choice);
  void finish_landing(wire::MachineId machine, std::size_t choice, Cause cause, bool registered);

  void finish_copies(const Process& process, bool words_are_busy);
  void release_stranded_slice();
  /// Also begins the copies that are queued, and ends them unless `copies_are_slow`.
  void flush(bool bare_acknowledgements = true);
  void advance(Duration time);
  /// Lets all peers stay silent until every lease has run out, while local copies finish.
  void wait_out_leases();

  core::Link& link(wire::MachineId machine) { return engine.directory()[machine].link; }

  bool copies_are_slow = false;
  CheckingHost host;
  core::Engine engine;

 private:
  std::uint64_t unexpected_bytes_;
  Instant now_{1h};
  core::SessionId last_session_;
  std::map<wire::MachineId, ByteQueue> partial_;
};

}  // namespace orrery::fuzz
