// The agent's side of one incarnation of one of its endpoints.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <map>
#include <optional>
#include <ranges>
#include <set>

#include "core/copy_queue.hpp"
#include "core/endpoint/last_words.hpp"
#include "core/endpoint/leave_deadline.hpp"
#include "core/endpoint/matcher_link.hpp"
#include "core/endpoint/peer_record.hpp"
#include "core/endpoint/withheld_reports.hpp"
#include "core/match/context_members.hpp"
#include "core/match/stamp.hpp"
#include "core/membership/machine.hpp"
#include "core/membership/machine_set.hpp"
#include "core/membership/notice.hpp"
#include "core/timing.hpp"
#include "wire/broken_groups.hpp"
#include "wire/closed_contexts.hpp"
#include "wire/snapshot.hpp"

namespace orrery::core {

/// Where to find a request, should the rank cancel it.
struct RequestRecord {
  /// The Resolver has those that are `held`, and those `cancelled` or `abandoned` there.
  enum class Place : std::uint8_t { none, sender, puller, elsewhere, held, cancelled, abandoned };

  [[nodiscard]] bool is_with_resolver() const { return place >= Place::held; }

  Place place = Place::none;
  PoolIndex index = no_index;
  Context context;
  Stamp posted;
};

struct Endpoint {
  explicit Endpoint(wire::PeerId identity) : id(identity) {}

  /// False only if no receive that waits accepts anything from there.
  [[nodiscard]] bool may_await(const Machine& machine) const {
    if (matcher.status == nullptr) return false;
    return is_among(machine, matcher.status->awaited_machines.load(std::memory_order_relaxed));
  }
  /// False only if nothing from there was looked for in vain between the last two ticks.
  [[nodiscard]] bool may_poll(const Machine& machine) const {
    return is_among(machine, polled_machines);
  }
  /// For each tick.
  void take_polls() {
    if (matcher.status != nullptr)
      polled_machines = matcher.status->polled_machines.exchange(0, std::memory_order_relaxed);
  }
  static bool is_among(const Machine& machine, std::uint64_t bits) {
    return (bits &
            (machine.aliases.empty() ? wire::MatcherStatus::bit_of(machine.id) : UINT64_MAX)) != 0;
  }

  /// Whether it has had an address from a later seat of that machine of another job.
  [[nodiscard]] bool knows_later_seat_than(const wire::AgentId& agent) const {
    const auto named = named_seats.find({agent.job, agent.machine});
    return named != named_seats.end() && named->second > agent.seated_at;
  }

  /// Whether a write or atomic of a peer that is `meant` has begun to store, and has yet to end.
  template <typename Meant>
  [[nodiscard]] bool has_late_store(Meant meant) const {
    const std::optional<wire::PeerId> writer = copies.writer();
    return (writer && meant(*writer)) ||
           std::ranges::any_of(stranded_writers | std::views::values, meant);
  }
  [[nodiscard]] bool has_late_store() const { return copies.writer() || !stranded_writers.empty(); }

  /// What the errors of that group's collectives carry, if those are over here.
  [[nodiscard]] std::optional<std::uint64_t> breakage(Context context,
                                                      wire::Fingerprint group) const {
    if (const auto culprit = broken_groups.find(group, context)) return culprit->value;
    const auto blame = closed.find(context);
    return blame ? blame : closed_at_predecessors.find(context);
  }

  /// Null unless there is one. It lasts until a record changes.
  [[nodiscard]] const Quarantine* quarantine(wire::PeerId peer) const {
    if (peers.quarantined() == 0) return nullptr;
    const std::optional<Quarantine>& found = peers[peer].quarantine;
    return found ? &*found : nullptr;
  }

  wire::PeerId id;
  std::optional<SessionId> session;  ///< A rank's endpoint exists before its process attaches.
  wire::Owner owner;
  bool alive = true;
  bool receiving = true;
  bool sending = true;           ///< Until the last flush of its leave.
  MachineSet told_of_last_send;  ///< Since they were last told anything else about it.
  std::optional<wire::RequestId> leave_request;
  Notice leave_notice;  ///< Its own, so that a later leave on this machine does not hold it up.
  LeaveDeadline leave_deadline;
  /// A peer whose machine was lost before it had heard of the leave, which therefore fails.
  std::optional<wire::PeerId> untold_peer;
  MachineSet message_holders;  ///< The machines that may keep messages of this endpoint unmatched.

  EndpointCopies copies;
  std::uint64_t landing_bytes = 0;  ///< Of fetched slices, in those copies.
  /// How many closed lanes may still touch its memory. It is given no more slices meanwhile, as
  /// each could get another lane stuck.
  std::size_t stranded_slices = 0;
  /// The origin of each of those that is of a write.
  std::map<wire::SliceId, wire::PeerId> stranded_writers;
  WithheldReports withheld;
  /// The machines that are not told of its return or leave, as a write or atomic of theirs may yet
  /// land. Its origin may have seen that operation fail.
  std::set<wire::MachineId> untold_of_return;

  std::vector<RequestRecord> requests;
  std::size_t unfinished = 0;  ///< Requests and regions: what may still touch its memory.

  wire::ClosedContexts closed;
  /// Its matcher knows nothing of these, so they only answer the sends and questions of members.
  wire::ClosedContexts closed_at_predecessors;
  wire::BrokenGroups broken_groups;  ///< Those of a rank's predecessors too.
  Farewells farewells;
  std::map<Context, ContextMembers> members;
  MachineSet unenrolled;  ///< Those that it has been given names on, for a group that is to come.

  MatcherLink matcher;
  std::uint64_t polled_machines = 0;
  Credit credit;
  std::uint64_t collecting_bytes = 0;  ///< What the payloads that are being collected will take.
  std::map<wire::MachineId, Hold> holds;
  wire::MachineId last_offered;  ///< Of those.

  PeerRecords peers;
  /// For each machine of another job that has rejoined, by that job and its number there: the
  /// latest seat that an address has named. Each seat has names of its own here, so only this links
  /// them.
  std::map<std::pair<std::uint64_t, wire::MachineId>, Duration> named_seats;
  /// The names of the peers that are no ranks, and of which it or its library keeps anything.
  std::set<wire::PeerId> acquaintances;
  std::size_t acquaintances_kept = 0;  ///< By the Sweeper's last look.
  /// False unless a peer in quarantine has returned, and the application may have had no error.
  bool may_neglect_return = false;
  std::uint32_t last_serial = 0;
};

}  // namespace orrery::core
