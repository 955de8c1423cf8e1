// Who is in a job, and what an agent is told when it starts.
#pragma once

#include <vector>

#include "base/outcome.hpp"
#include "base/secret.hpp"
#include "wire/cards.hpp"
#include "wire/core_layout.hpp"
#include "wire/engine_map.hpp"

namespace orrery::wire {

/// No job gets that old, and sums of such ages don't overflow.
inline constexpr Duration job_age_limit = 100 * 365 * 24h;

struct JobTable {
  /// By machine. Every agent id has the same `job`, and its own index as `machine`.
  std::vector<AgentId> machines;
  /// By rank. The slots of each machine count up from 0. May be empty.
  std::vector<PeerId> ranks;
  /// How long the job has run, as the longest that any machine is known to have counted. It is no
  /// wall clock: it only tells which of two starts came later, for those who missed one of them.
  Duration age{};
  /// What every machine of the job runs with, and so what one that rejoins must have.
  SharedSettings settings;
  /// The seat of the start that `seat` has last displaced. The newcomer is certainly the later of
  /// those two, whatever the clocks have done.
  Duration seated_over{};
  EngineMap engines;
  /// Of the machines that came to the meeting with more than one.
  std::vector<Cards> cards;

  /// The table as the engines and their ranks know it, with an entry in `machines` for each engine.
  /// A further engine listens at the next port. Launchers use the table `by_machine`.
  [[nodiscard]] JobTable by_engine() const;
  [[nodiscard]] JobTable by_machine() const;
  /// Of either form.
  [[nodiscard]] std::size_t machine_count() const {
    return engines.further > 0 ? engines.machines : machines.size();
  }

  /// Whom a machine asks for their tables before it rejoins, since its informant may be behind.
  [[nodiscard]] std::vector<AgentId> witnesses_for(MachineId machine) const;
  /// Takes whatever is later in another table, if that is of the same job.
  void catch_up_with(const JobTable& other);
  /// Gives the agent id its place, as the successor of whichever agent has had it so far.
  void seat(AgentId agent_id);

  [[nodiscard]] std::vector<std::byte> encode() const;
  /// Checks all that is said above.
  static Outcome<JobTable> decode(ByteView bytes);
};

/// The program `orrery-agent` takes no arguments. It reads its settings from the environment,
/// runs on the cores that it inherits, and finds these descriptors open.
enum class AgentDescriptor : int {
  /// A memory file: an AgentPlan, then the encoded JobTable. The agent keeps it open, which is how
  /// `orrery status` finds its user's jobs.
  plan = 3,
  rank_listener,    ///< From `listen_locally`.
  stream_listener,  ///< The TCP socket at its agent id's address.
  datagrams,        ///< The UDP socket at its agent id's address.
  /// A SOCK_SEQPACKET socket, whose packets are below and differ in length. Unless the plan is
  /// `owned`, it serves only until the `start_signal`.
  owner,
  ledger,  ///< The memory file of wire/ledger.hpp, if the plan is `replaceable`.
};

/// Each further engine has its own of all but the plan and the owner, at so much higher numbers.
/// Each further card of each engine then has its two sockets as if it were one more engine.
inline constexpr int descriptors_per_engine = 5;
/// Lists the agent's cores in the order of their ranks, with spaces between them. Engines divide
/// them.
inline constexpr const char* agent_cores_variable = "ORRERY_CORES_OF_AGENT";

/// Nobody tells an agent without an owner of its ranks' exits. So this variable of its environment
/// may list their process ids, by slot and with spaces between them. The agent of a lone endpoint
/// has no ranks, and finds that endpoint's process there.
inline constexpr const char* rank_processes_variable = "ORRERY_RANK_PROCESSES";
inline constexpr int unknown_process = 0;
inline constexpr int absent_process = -1;  ///< Its join has failed already.

/// An owned agent has finished when its owner shuts the socket down for writing. Any other has
/// finished when its last endpoint is gone. A finished agent goes on answering until every other
/// machine of the job has finished or is lost, and then exits with status 0. It exits at once if
/// the owner closes the socket or dies.
struct AgentPlan {
  Secret secret;
  MachineId machine;
  std::uint8_t owned = 0;
  CoreLayout cores{};
  std::uint8_t replaceable = 0;
  std::uint8_t wire_version =
      version;  ///< Here in every version. Before 7 it meant something else.
  std::uint16_t further_cards = 0;
};
static_assert(Plain<AgentPlan>);

/// An owned agent exits with this status if it was seated below an earlier start of its machine.
/// The owner ends its ranks, and asks for the machine to be started again.
inline constexpr int rejoin_status = 75;

/// From the agent to its owner, whenever it finds the job older than it thought, as after a pause
/// that stopped the machine's clock. The agent's successor must not fall behind again.
struct JobBeginning {
  /// Less than this is not worth telling.
  static constexpr Duration least_change = 20ms;

  Instant at;
};

/// From the agent, before any peer can learn of it: a rank has begun to leave, or has died.
struct Departure {
  Instant at;
  Slot slot;  ///< `no_slot` if a further endpoint has died, as those of an MPI rank do.
  std::array<std::uint8_t, 2> unused{};
  Rank launched_as = no_rank;  ///< Of that endpoint's process.
};

/// From the agent, four times a second unless earlier packets are unread: it still ran then.
struct Pulse {
  Instant at;
  std::array<std::uint8_t, 16> unused{};
};

/// From an agent whose launcher came to the meeting: that machine's start of the meeting has been
/// replaced by one that rejoined.
struct Rejoin {
  MachineId machine;
};

/// From the agent, when it exits because every machine has finished or is lost. It says the same
/// before its farewell, after which the others may exit, and could tell its successor nothing.
struct JobEnding {
  std::uint8_t status = 0;      ///< Of some rank that has failed for good, anywhere in the job.
  std::uint8_t incomplete = 0;  ///< Not 0 if a machine was lost, and is not known to have finished.
  MachineId missing;            ///< Such a machine.
  std::uint8_t rejoined = 0;    ///< Not 0 if that one had rejoined.
  std::uint8_t provisional = 0;  ///< Not 0 if the farewells are not over.

  friend bool operator==(const JobEnding&, const JobEnding&) = default;
};
static_assert(sizeof(Rejoin) < sizeof(JobEnding) && sizeof(JobEnding) < sizeof(JobBeginning) &&
              sizeof(JobBeginning) < sizeof(Departure) && sizeof(Departure) < sizeof(Pulse));

/// A rank's process has ended.
struct RankExit {
  Slot slot;
  std::uint8_t clean = 0;  ///< Matters only if the process never attached to any agent.
  /// The launcher starts the rank again, so its slot may be taken even if the process left cleanly.
  std::uint8_t restarts = 0;
  std::uint16_t status = 0;  ///< For the job, if the rank has failed and will not run again.
};

/// A rank's process has been stopped, or runs again. Until it attaches, it has no pulse to feel.
struct RankPause {
  Slot slot;
  std::uint16_t stopped = 0;
};
static_assert(sizeof(RankPause) < sizeof(RankExit));

/// An agent gives a first Pulse once it is loaded. It starts its leases only at the first packet
/// that it gets, or at the socket's end, so that agents whose processes took long to start still
/// begin together. This packet says nothing else.
inline constexpr RankExit start_signal{no_slot};

}  // namespace orrery::wire
