// The vocabulary of Orrery: plain values, shared by the library and the agent.
#pragma once

#include <array>
#include <compare>
#include <cstddef>
#include <cstdint>

namespace orrery {

/// A number that can't be mistaken for a number of another kind.
template <typename Kind, typename Number>
struct Strong {
  Number value{};
  friend constexpr auto operator<=>(Strong, Strong) = default;
};

/// A position in a group, from 0.
using Rank = Strong<struct RankKind, std::int32_t>;
using Tag = Strong<struct TagKind, std::uint64_t>;
/// Messages match only within one context. Values from 0x70000000 up are Orrery's own.
using Context = Strong<struct ContextKind, std::uint32_t>;
/// The right to reach one exposed region. Send it to peers as plain bytes.
using Key = Strong<struct KeyKind, std::uint64_t>;
/// One start of an endpoint. Incarnations can be told apart, but their order means nothing.
using Incarnation = Strong<struct IncarnationKind, std::uint64_t>;

inline constexpr Rank any_source{-1};
/// Stands for a peer outside the group, and for no peer at all.
inline constexpr Rank no_rank{-2};

/// All that is needed, beside the job's secret, to reach one incarnation of an endpoint.
struct Address {
  std::array<std::byte, 64> bytes{};
  friend bool operator==(const Address&, const Address&) = default;
};

enum class Protocol : std::uint8_t {
  automatic,  ///< As a proposal: let Orrery choose. In a completion: no bytes were carried.
  eager,      ///< The bytes travelled with the request or its answer.
  pull,       ///< The receiver read them, from registered memory into registered memory.
  pipeline,   ///< The receiver had them copied in slices, through bounded buffers.
};

enum class Access : std::uint8_t { read = 1, write = 2, read_write = 3 };

/// Why an operation failed.
enum class Cause : std::uint8_t {
  none,
  bad_argument,
  bad_setting,
  bad_rank,
  bad_buffer,  ///< The buffer, or the target's region, is not mapped with the rights needed.
  bad_key,     ///< Forged, withdrawn, or from another endpoint or incarnation.
  out_of_bounds,
  access_denied,  ///< The key lacks the right.
  truncated,      ///< The message is longer than the buffer, which holds its start.
  cancelled,
  timed_out,          ///< Only the wait ended. The operation goes on.
  no_message,         ///< A probe found nothing in the time that it had.
  try_again,          ///< A budget of this endpoint is used up. Nothing was posted.
  pin_limit,          ///< Exposing the region would pass the setting `pinned_bytes`.
  envelope_limit,     ///< A probe that doesn't wait can't see what that setting holds back.
  message_withdrawn,  ///< The receive matched, but the sender dropped its request or buffer.
  peer_left,          ///< The peer left cleanly.
  peer_died,          ///< The peer's process ended, or its machine was replaced.
  peer_stopped,       ///< The peer's process has not run for a whole lease.
  peer_unreachable,   ///< The peer's machine is silent, or the path to it drops large packets.
  peer_returned,      ///< The peer is back, which has not been acknowledged yet.
  self_stopped,       ///< This process did not run for a whole lease, so its peers gave it up.
  agent_lost,         ///< This machine's agent died, or was ended for its silence.
  group_broken,       ///< A member of a collective was lost, dropped it or disagreed.
  closed,             ///< This endpoint has left.
  system,             ///< The operating system refused something.
};

enum class PeerChange : std::uint8_t {
  lost,       ///< Acknowledge it to make wildcard receives work again.
  resumed,    ///< The same incarnation is back. Acknowledge it to talk to it again.
  restarted,  ///< A successor has joined. Acknowledge it to address the successor.
};

/// The counters of one machine's agent since it started, except where a field says otherwise.
struct Statistics {
  std::uint64_t eager_messages = 0;  ///< Messages received, by the protocol that carried them.
  std::uint64_t pull_messages = 0;
  std::uint64_t pipeline_messages = 0;
  std::uint64_t eager_bytes = 0;  ///< Bytes received, in messages and one-sided operations.
  std::uint64_t pull_bytes = 0;
  std::uint64_t pipeline_bytes = 0;
  std::uint64_t staged_bytes = 0;  ///< Bulk bytes that passed through a buffer of the agent.
  std::uint64_t declined_messages = 0;
  std::uint64_t unexpected_bytes = 0;       ///< Of the asking endpoint, now.
  std::uint64_t unexpected_peak_bytes = 0;  ///< Of the asking endpoint.
  std::uint64_t waiting_envelopes = 0;      ///< Now.
  std::uint64_t pinned_bytes = 0;           ///< Now.
  std::uint64_t pinned_peak_bytes = 0;
  std::uint64_t registrations = 0;
  std::uint64_t registration_hits = 0;
  std::uint64_t registration_evictions = 0;
  std::uint64_t connected_machines = 0;  ///< Now.
  std::uint64_t agent_process = 0;       ///< The agent's process id.
};

}  // namespace orrery
