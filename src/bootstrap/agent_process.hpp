// Starting `orrery-agent` as wire/job_table.hpp lays down, for the launcher and the library alike.
#pragma once

#include <map>
#include <string>

#include "bootstrap/process.hpp"
#include "ipc/local_socket.hpp"
#include "os/socket.hpp"
#include "wire/job_table.hpp"
#include "wire/stop_order.hpp"
#include "wire/team_news.hpp"

namespace orrery::bootstrap {

/// Where an agent is reached. The sockets exist before it does, so nobody waits for it to start,
/// and whoever keeps them open can put a successor in the same place.
struct AgentPost {
  std::string name;
  ipc::PublicSocket ranks;
  os::AgentSockets network;
  std::vector<AgentPost> further;  ///< Those of further engines, at the next ports.

  /// With a random name.
  static Outcome<AgentPost> open(const wire::Cards& cards);
  static Outcome<AgentPost> open_for_engines(const wire::Cards& cards, std::size_t engines);
  [[nodiscard]] const AgentPost& of_engine(std::size_t index) const {
    return index == 0 ? *this : further[index - 1];
  }

  /// For a new start of an agent here. The job is left for the caller to fill in.
  [[nodiscard]] wire::AgentId new_agent_id(wire::MachineId machine) const;
};

struct AgentStart {
  const AgentPost& post;
  const wire::JobTable& table;
  Secret secret;
  wire::MachineId machine;
  Cores cores;
  wire::CoreLayout layout{};
  int errors = STDERR_FILENO;         ///< The agent's standard error.
  std::vector<pid_t> rank_processes;  ///< As in wire::rank_processes_variable.
  /// From `create_ledger`, by engine, and the same for each successor. Empty if there will be none.
  std::span<const Descriptor> ledgers;
};

/// What an owner has heard from its agents.
struct AgentNews {
  Instant job_began_at;
  std::map<std::uint16_t, Instant> departures;  ///< By slot.
  /// By rank, for the latest of its processes that has died with a further endpoint.
  std::map<Rank, Instant> deaths;
  std::optional<wire::JobEnding> ending;
  std::vector<wire::MachineId> rejoined;
  wire::StopOrder stop;
  wire::TeamNews team;
  Instant heard_at;  ///< When the latest packet was read.
  Instant ran_at;    ///< The latest time at which the agent is known to have run.
};

struct OwnedAgent {
  pid_t process = 0;
  Descriptor owner;  ///< Carries RankExits. The agent exits when it closes.

  /// Adds all that the agent has said so far. The job's beginning only ever becomes earlier.
  /// False if it will say no more.
  bool hear(AgentNews& news) const;
};

/// An empty file for wire/ledger.hpp.
Outcome<Descriptor> create_ledger();

Outcome<OwnedAgent> start_owned_agent(const AgentStart& start);
/// The result becomes readable once the agent is loaded or dead, and the agent begins when that is
/// closed. It exits by itself after its last endpoint.
Outcome<Descriptor> start_detached_agent(const AgentStart& start);

/// 128 random bits in hexadecimal, fit for a secret phrase or a name that nobody can guess.
std::string random_phrase();

}  // namespace orrery::bootstrap
