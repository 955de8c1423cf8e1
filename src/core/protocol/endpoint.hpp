// The agent's side of one incarnation of one of its endpoints.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <map>
#include <optional>
#include <set>

#include "base/byte_queue.hpp"
#include "core/host.hpp"
#include "core/insight/rank_snapshot.hpp"
#include "core/insight/stamp.hpp"
#include "core/match/closed_contexts.hpp"
#include "core/match/payload_store.hpp"
#include "core/membership/machine_set.hpp"
#include "core/membership/notice.hpp"
#include "core/protocol/credit.hpp"
#include "core/protocol/leave_deadline.hpp"
#include "wire/census.hpp"

namespace orrery::core {

/// Where to find a request, should the rank cancel it.
struct RequestRecord {
  enum class Place : std::uint8_t { none, outbox, elsewhere };
  Place place = Place::none;
  PoolIndex index = no_index;
  Context context;
  Stamp posted;
};

/// A provisional envelope that the rank's matcher has yet to decide about.
struct Undecided {
  wire::Ticket ticket;
  wire::MachineId machine;
  bool forgotten = false;  ///< Its sender no longer waits for the decision.
};

/// A machine whose envelopes for an endpoint are provisional.
struct HeldMachine {
  bool invited = false;     ///< By the agent, to start over.
  std::uint32_t wants = 0;  ///< How many it has been sent.
  /// From its last SearchFrame. The matcher hears of it with the next envelope.
  std::optional<std::uint64_t> last_order_searched;
};

/// The ring that one sender of this machine has to an endpoint.
struct RingGrant {
  std::uint32_t capacity = 0;  ///< It never shrinks.
  bool stunted = false;        ///< Whether it has once found no room to grow.
  Instant replaceable_from{};  ///< By a ring that is no larger.
};

/// A peer that this endpoint has been told is lost. While there is one, nothing from the peer
/// matches and nothing goes to it, so no loss can pass unnoticed. It ends when the application
/// acknowledges the peer's return.
struct Estrangement {
  Cause cause{};
  Incarnation incarnation;
  std::uint32_t returned_serial = 0;  ///< 0 until it has.
};

struct Endpoint {
  Endpoint(wire::PeerId identity, std::uint64_t unexpected_bytes)
      : id(identity), payload_budget(unexpected_bytes) {}

  [[nodiscard]] std::uint64_t payload_bytes() const {
    return credit.bytes() + head_starts.used_bytes();
  }
  [[nodiscard]] bool has_room_for(std::uint64_t length) const {
    return payload_bytes() + wire::charge_for(length) <= payload_budget;
  }
  [[nodiscard]] bool is_half_free() const { return payload_bytes() < payload_budget / 2; }
  /// A rank sends no command once it has asked to leave.
  [[nodiscard]] bool owes_snapshot() const {
    return snapshot.state == RankSnapshot::State::asked && !leave_request;
  }

  /// False if none is due.
  bool count_answer() {
    if (answers_due == 0) return false;
    --answers_due;
    return true;
  }

  Estrangement* estrangement(wire::PeerId peer) {
    if (estranged.empty()) return nullptr;
    const auto found = estranged.find(peer);
    return found != estranged.end() ? &found->second : nullptr;
  }

  wire::PeerId id;
  std::optional<SessionId> session;  ///< A rank's endpoint exists before its process attaches.
  wire::Owner owner;
  bool alive = true;
  bool receiving = true;
  std::optional<wire::RequestId> leave_request;
  Notice leave_notice;  ///< Its own, so that a later leave on this machine does not hold it up.
  LeaveDeadline leave_deadline;
  /// A peer whose machine was given up before it had heard of the leave, which therefore fails.
  std::optional<wire::PeerId> untold_peer;
  MachineSet message_holders;  ///< The machines that may keep messages of this endpoint unmatched.

  std::vector<RequestRecord> requests;
  std::size_t unfinished = 0;  ///< Requests and regions: what may still touch its memory.

  /// Reports for a rank that has not attached yet, each led by its length and its payload's. The
  /// budgets bound its messages.
  ByteQueue unattached_reports;
  ClosedContexts closed;

  Credit credit;
  std::uint64_t payload_budget;  ///< Without what is set aside for its rings.
  PayloadStore head_starts;
  std::set<wire::MachineId> declined;  ///< Machines that were told to send no payloads.
  std::map<wire::MachineId, HeldMachine> held;
  wire::MachineId last_offered;  ///< Of those.
  /// Oldest first. A sender stops at `Gate::undecided_limit`, give or take its window.
  std::deque<Undecided> undecided;
  /// How many more pulls, finishes and invitations the messages that were passed on can call for.
  /// No window limits these answers, so the agent sends none beyond that for a rank that scribbles.
  std::uint64_t answers_due = 0;

  std::map<wire::Slot, RingGrant> rings;  ///< By sender.
  std::uint64_t ring_capacity = 0;        ///< The sum over those.
  Statistics counted;  ///< Of the rank's own counts, what the machine's statistics include.

  std::map<wire::PeerId, Estrangement> estranged;
  std::uint32_t last_serial = 0;

  RankSnapshot snapshot;
};

}  // namespace orrery::core
