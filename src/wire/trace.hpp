// The file in which one agent records its transfers: a TraceHeader, the encoded JobTable, and then
// TraceEvents in the order that they happened. It may end in mid-event, if the agent was killed.
// The agent holds a lock on the file for as long as it may add to it.
#pragma once

#include <string_view>

#include "wire/snapshot.hpp"

namespace orrery::wire {

inline constexpr std::string_view trace_suffix = ".orrery-trace";

struct TraceHeader {
  std::uint32_t wire_version = version;
  Protocol protocol_setting{};
  std::array<std::uint8_t, 3> unused{};
  AgentId agent_id;
  std::int64_t started_at = 0;  ///< In nanoseconds of the host's calendar clock, as all times are.
  std::uint64_t table_bytes = 0;
};

enum class Milestone : std::uint8_t {
  attached,   ///< `incarnation` is the endpoint's own, `rank` its owner's, and `request` the
              ///< process.
  posted,     ///< `protocol` is the application's wish.
  sent,       ///< The request has left. `protocol` is the proposal.
  parked,     ///< The peer has the request, and has left the bytes here.
  arrived,    ///< A message found no receive waiting. It has a sequence number, but no request.
  matched,    ///< `protocol` is the sender's proposal.
  moving,     ///< A slice has been asked for.
  completed,  ///< `protocol` is the one that carried the bytes.
  cut_short,  ///< The agent has stopped recording.
  quiet,      ///< Nothing has happened for a while, so what was unfinished still is.
  step,       ///< The thread in `request` has marked the end of a step, or the start of the first.
  waited,     ///< Such a thread's wait has ended after `length` nanoseconds, perhaps `timed_out`.
};

struct TraceEvent {
  std::int64_t time = 0;
  Milestone milestone{};
  Activity activity{};
  Protocol protocol{};
  Cause cause{};
  Slot slot;
  std::uint8_t synchronous = 0;
  std::uint8_t claimed = 0;  ///< Not 0 for the receive of a claim's message.
  RequestId request;
  PeerId peer;
  Context context;
  Rank rank;
  Incarnation incarnation;  ///< The peer's.
  Tag tag;
  std::uint64_t length = 0;
  /// For a receive that is posted: the tag's bits that it ignores, or its claim's request.
  std::uint64_t sequence = 0;
};

/// An event of a rank, in the command ring. The agent fills in its slot. Its time is by the steady
/// clock, or 0 for the moment at which the agent takes it.
struct TraceCommand {
  CommandKind kind = CommandKind::trace;
  std::array<std::uint8_t, 7> unused{};
  TraceEvent event;
};

static_assert(Plain<TraceHeader> && Plain<TraceEvent>);

}  // namespace orrery::wire
