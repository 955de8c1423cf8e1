// What the agent keeps about one endpoint's matcher, which runs in the rank.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <deque>
#include <map>
#include <set>

#include "base/byte_queue.hpp"
#include "wire/rank_protocol.hpp"

namespace orrery::core {

/// The way to the matcher, and how far it has been told of its peers. See Standings.
struct MatcherLink {
  /// As in wire::CollectionMark.
  bool try_to_collect(const wire::Ticket& ticket) {
    const std::size_t place = wire::MatcherStatus::class_of(ticket);
    if (status == nullptr) early_collections.push_back(ticket);
    return status == nullptr || status->collection_marks[place].try_to_collect(fetches_read[place]);
  }

  const wire::MatcherStatus* status = nullptr;  ///< Null until the process has attached.
  ByteQueue early_notices;                      ///< Those from before that, each led by its length.
  std::vector<wire::Ticket> early_collections;  ///< Likewise, for the marks.
  bool is_briefed =
      false;  ///< Until then it is given no news, as it has no message to apply it to.
  /// Whether a NewsNotice has begun. A matcher starts like that, and its briefing ends it.
  bool is_amid_news = true;
  bool awaits_tick = false;
  /// The names of the peers whose standings it keeps, so that it must hear of their leaves.
  absl::flat_hash_set<std::uint32_t> known;
  std::set<wire::PeerId> withheld;  ///< Those of them whose last standings were withheld.
  std::set<wire::PeerId>
      undrained;  ///< Those that are no ranks, and of which it may keep messages.
  std::optional<std::uint64_t> ticket_key;
  /// For each CollectionMark, the fetches that have come.
  std::array<std::uint32_t, wire::MatcherStatus::ticket_classes> fetches_read{};
  std::uint64_t pair_notices = 0;  ///< Those that it has been sent as a receiver.
  std::uint64_t woken_at = 0;      ///< The last of those that was a wake-up without a ring.
  /// What the statistics have counted of its pair rings.
  std::uint64_t pair_messages = 0;
  std::uint64_t pair_bytes = 0;
};

/// How much of an endpoint's budgets is in use, as far as the agent knows. What is on its way to
/// the matcher counts as kept. See Admission.
struct Credit {
  struct Counts {
    std::uint64_t envelopes_read = 0;
    std::uint64_t envelopes_freed = 0;
    std::uint64_t bytes_freed = 0;
  };

  std::uint64_t envelopes_charged = 0;
  std::uint64_t bytes_charged = 0;
  Counts seen;  ///< In the MatcherStatus, when that was last read.
  std::uint64_t unread = 0;
  std::uint64_t envelopes = 0;
  std::uint64_t bytes = 0;
  std::uint64_t ring_capacity = 0;     ///< Of the pair rings to this endpoint.
  bool lacks_memory = false;           ///< As in the MatcherStatus.
  bool reads_ahead = false;            ///< Likewise.
  bool needs_rings_back = false;       ///< A payload has not fitted beside them.
  std::set<wire::MachineId> declined;  ///< The machines that were told to send no payloads.
  std::array<std::uint16_t, wire::MatcherStatus::machine_classes> unawaited_seen{};
};

/// From the first envelope of a machine that goes back from an endpoint, until that machine holds
/// none back any more. See Backpressure.
struct Hold {
  enum class State : std::uint8_t { refusing, invited, admitting };

  State state = State::admitting;
  bool has_refused_new = false;  ///< Since the last pass, a message that came for the first time.
  /// The machine may have held nothing back when it was last told the searches, and so ignored
  /// them. That happens if a pick goes back after it has ended there.
  bool may_lack_series = false;
  std::uint32_t number = 0;  ///< Of the matcher's search.
  std::uint32_t window = wire::search_window;
  std::uint64_t searches_in_series = 0;
  std::vector<std::uint64_t> burst_ends;  ///< Where in the stream each half of the window ends.
};

}  // namespace orrery::core
