// How machines and endpoints are named.
#pragma once

#include <array>
#include <bit>
#include <cstdint>
#include <tuple>

#include "base/bytes.hpp"
#include "base/runs.hpp"
#include "base/shared_settings.hpp"
#include "base/time.hpp"
#include "orrery/types.hpp"

namespace orrery::wire {

/// The ages that the error deadline is counted from have 16 bits. Their unit is a millisecond, and
/// more under a longer deadline.
inline constexpr TimeLimit age_unit = at_least(1ms);
inline std::uint16_t in_age_units(Duration age) {
  return static_cast<std::uint16_t>(std::min<Duration::rep>(age / age_unit, UINT16_MAX));
}

static_assert(std::endian::native == std::endian::little,
              "structures travel as they lie in memory");

/// Agents, and an agent and a library, talk only if theirs are equal.
inline constexpr std::uint32_t version = 19;

/// A job's machines are numbered from 0, alike at every agent. Each agent numbers machines from
/// outside its job after those, as it meets them.
using MachineId = Strong<struct MachineKind, std::uint16_t>;
inline constexpr std::size_t machine_limit = 0xffff;

/// An endpoint's place on its machine. Ranks come first, and keep their slot across restarts.
/// Any other endpoint keeps its slot under all the agents of its launcher, until it has left.
using Slot = Strong<struct SlotKind, std::uint16_t>;
inline constexpr std::size_t slot_limit = 0xffff;
inline constexpr Slot no_slot{0xffff};

constexpr Slot operator+(Slot slot, int distance) {
  return {static_cast<std::uint16_t>(slot.value + distance)};
}
constexpr int operator-(Slot slot, Slot other) {
  return slot.value - other.value;
}

/// An endpoint as one agent and its ranks know it, whatever its incarnation.
struct PeerId {
  MachineId machine;
  Slot slot;

  [[nodiscard]] constexpr std::uint32_t packed() const {
    return static_cast<std::uint32_t>(machine.value) << 16 | slot.value;
  }
  static constexpr PeerId unpack(std::uint32_t packed) {
    return {{static_cast<std::uint16_t>(packed >> 16)}, {static_cast<std::uint16_t>(packed)}};
  }
  friend constexpr auto operator<=>(PeerId, PeerId) = default;
  friend constexpr PeerId operator+(PeerId peer, int slots) {
    return unpack(peer.packed() + slots);
  }
  friend constexpr int operator-(PeerId peer, PeerId other) { return peer.slot - other.slot; }
};
inline constexpr PeerId any_peer{{0xffff}, no_slot};

/// Peers in consecutive slots of one machine.
using PeerRange = Range<PeerId>;

/// A record that speaks of a peer may say that the same goes for the ranks in `further` slots.
template <typename Record>
constexpr PeerRange peers_of(const Record& record) {
  return {record.peer, record.peer + record.further};
}
constexpr std::uint16_t further_in(PeerRange peers) {
  return peers.last - peers.first;
}
constexpr PeerRange peers_on(MachineId machine) {
  return {{machine, {}}, {machine, no_slot + -1}};
}

/// An IPv6 or IPv4-mapped address, and a port number that is the same for TCP and UDP.
struct NetworkAddress {
  std::array<std::uint8_t, 16> host{};
  std::uint16_t port = 0;
  friend bool operator==(const NetworkAddress&, const NetworkAddress&) = default;
};

/// One start of one agent.
struct AgentId {
  std::uint64_t job = 0;    ///< Random, and the same for all machines of a job.
  Incarnation incarnation;  ///< Random.
  NetworkAddress address;
  MachineId machine;               ///< In its own job.
  std::uint32_t replacements = 0;  ///< How many agents its launcher had started before.
  Duration seated_at{};            ///< The job's age when that launcher took the place.

  /// Orders all the agents that ever have one place, alike at every machine. A launcher that is cut
  /// off may go on replacing its agent, but never gets past one that has rejoined since.
  [[nodiscard]] constexpr bool succeeds(const AgentId& other) const {
    return std::tie(seated_at, replacements, incarnation) >
           std::tie(other.seated_at, other.replacements, other.incarnation);
  }
  /// Whether it is the one that the job started with.
  [[nodiscard]] constexpr bool original() const { return seated_at == 0ns && replacements == 0; }
  /// Whether its launcher joined the job after the start, and so perhaps at a new address.
  [[nodiscard]] constexpr bool rejoined() const { return seated_at > 0ns; }
  /// Whether one launcher has started both, so that they have one ledger.
  [[nodiscard]] constexpr bool shares_ledger_with(const AgentId& other) const {
    return job == other.job && machine == other.machine && seated_at == other.seated_at;
  }
  friend bool operator==(const AgentId&, const AgentId&) = default;
};

/// The contents of a public Address.
struct EndpointAddress {
  AgentId agent;
  Slot slot;
  std::uint16_t generation = 0;  ///< How many processes had the slot before, under this agent.
  std::uint32_t wire_version = version;
  SharedSettings settings;    ///< The agent's.
  std::uint32_t further = 0;  ///< See address_marks.hpp.
};
static_assert(Plain<EndpointAddress> && sizeof(EndpointAddress) == sizeof(Address));

/// Once a machine has used all its slots, it gives those of leavers to new endpoints. Each such
/// tenure has a few generations of its own, from here up, for when its process attaches again.
inline constexpr std::uint16_t first_reused_generation = 0x8000;
inline constexpr std::uint16_t generations_in_a_tenure = 8;

constexpr std::uint16_t first_of_tenure(std::uint16_t generation) {
  return generation < first_reused_generation ? 0
                                              : generation - generation % generations_in_a_tenure;
}

constexpr Incarnation incarnation_of(const AgentId& agent, Slot slot, std::uint16_t generation) {
  return {agent.incarnation.value + (std::uint64_t{generation} << 16 | slot.value)};
}

/// The next start in the same slot of the same agent.
constexpr Incarnation successor_of(Incarnation incarnation) {
  return {incarnation.value + (std::uint64_t{1} << 16)};
}

/// The like start of the same agent, so many `slots` further on.
constexpr Incarnation in_other_slot(Incarnation incarnation, int slots) {
  return {incarnation.value + static_cast<std::uint64_t>(slots)};
}

/// Whether both are starts in a slot of one agent, and `one` is the later.
constexpr bool is_later(Incarnation one, Incarnation other) {
  return one != other && one.value - other.value <= UINT32_MAX;
}

constexpr bool is_start_under(const AgentId& agent, Incarnation incarnation) {
  return incarnation.value - agent.incarnation.value <= UINT32_MAX;
}

/// Memory of a rank, by its address in that rank's process.
struct Extent {
  std::uint64_t address = 0;
  std::uint64_t length = 0;

  [[nodiscard]] constexpr Extent part(std::uint64_t offset, std::uint64_t part_length) const {
    return {address + offset, part_length};
  }
  [[nodiscard]] constexpr bool holds(std::uint64_t offset, std::uint64_t part_length) const {
    return offset <= length && part_length <= length - offset;
  }
};

}  // namespace orrery::wire
