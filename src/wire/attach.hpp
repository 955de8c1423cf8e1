// How an endpoint attaches to its agent: three packets on a local socket, which then stays open so
// that each side notices the other's end.
#pragma once

#include "base/secret.hpp"
#include "wire/core_layout.hpp"
#include "wire/engine_map.hpp"

namespace orrery::wire {

/// Agent to rank.
struct AttachChallenge {
  std::uint32_t wire_version = version;
  std::int32_t agent_process = 0;  ///< For PR_SET_PTRACER.
  Nonce nonce{};
};

/// Rank to agent, with the descriptors below.
struct AttachRequest {
  std::uint32_t wire_version = version;
  Slot slot = no_slot;  ///< A rank's slot on its machine, or `no_slot` for a new endpoint.
  /// Whether this process has outlived an earlier agent. Messages were then lost, so every peer
  /// is reported as lost and resumed.
  std::uint8_t survivor = 0;
  /// A command would come too late, as peers may send as soon as they hear of the endpoint.
  std::uint8_t stopped_receiving = 0;
  /// A survivor's last address. An agent with the same ledger gives it that slot again.
  EndpointAddress former;
  /// A writable page at a random address that children don't inherit. The agent touches it first
  /// in each cross-process copy, which therefore fails in any other process with the same id.
  std::uint64_t guard_address = 0;
  std::uint64_t arena_address = 0;     ///< Where the rank has mapped the arena.
  std::uint64_t pool_address = 0;      ///< Where the rank has mapped the send pool.
  std::uint64_t layout_directory = 0;  ///< Where the rank keeps its LayoutDirectory.
  Rank launched_as = no_rank;          ///< See Owner.
  SharedSettings settings;             ///< This process's, which must equal the agent's.
  Nonce nonce{};
  Proof proof{};  ///< Of `rank_purpose`, over the agent's nonce.
};

/// The last two may be left out.
enum class AttachDescriptor : std::uint8_t {
  channel,    ///< Shared memory that holds a Channel.
  arena,      ///< Shared memory behind the allocator.
  send_pool,  ///< Shared memory with the bytes of short sends and writes.
  memory,  ///< /proc/self/mem, open for reading and writing, for where process_vm_readv is denied.
  map,     ///< /proc/self/maps, for the rights that the one before ignores.
};

enum class AttachRefusal : std::uint8_t {
  none,
  wrong_version,
  wrong_secret,
  no_such_rank,
  rank_taken,
  rank_left,
  too_many_endpoints,
  bad_memory,
  agent_finished,
  other_settings,  ///< The reply's address holds the agent's settings.
  agent_at_limit,  ///< Of its descriptors or its address space.
};

/// Agent to rank, with the descriptors below unless it refuses.
struct AttachReply {
  AttachRefusal refusal{};
  std::uint8_t restarted = 0;
  CoreLayout cores{};       ///< Decides how a rank waits.
  std::uint8_t traces = 0;  ///< Not 0 if the agent wants the matcher's TraceCommands.
  PeerId self;
  std::uint64_t unexpected_bytes = 0;  ///< The agent's setting.
  EndpointAddress address;
  EngineMap engines;
  std::uint32_t unused = 0;
  Proof proof{};  ///< Of `agent_purpose`, over the rank's nonce.
};

enum class ReplyDescriptor : std::uint8_t {
  doorbell,      ///< An eventfd that wakes the agent.
  agent,         ///< The agent's process handle.
  table,         ///< A memory file with the encoded JobTable.
  lending,       ///< Read-only shared memory that holds the LendingBoard.
  command_flag,  ///< Shared memory that holds the CommandFlag.
  /// An epoll that tells one of the ranks, once, whenever the agent has a descriptor to read.
  work_bell,
  /// From here on, two for each courier: the one that it writes, and the one that it reads.
  pipes,
};

inline constexpr std::string_view rank_purpose = "attach: rank";
inline constexpr std::string_view agent_purpose = "attach: agent";

static_assert(Plain<AttachChallenge> && Plain<AttachRequest> && Plain<AttachReply>);

}  // namespace orrery::wire
