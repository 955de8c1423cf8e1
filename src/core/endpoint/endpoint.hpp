// The agent's side of one incarnation of one of its endpoints.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <map>
#include <optional>
#include <ranges>
#include <set>

#include "core/copy_queue.hpp"
#include "core/endpoint/context_index.hpp"
#include "core/endpoint/leave_deadline.hpp"
#include "core/endpoint/withheld_reports.hpp"
#include "core/match/payload_store.hpp"
#include "core/membership/machine.hpp"
#include "core/membership/machine_set.hpp"
#include "core/membership/notice.hpp"
#include "core/message/backpressure.hpp"
#include "core/message/searches.hpp"
#include "wire/broken_groups.hpp"
#include "wire/closed_contexts.hpp"
#include "wire/snapshot.hpp"

namespace orrery::core {

/// Where to find a request, should the rank cancel it.
struct RequestRecord {
  /// The Resolver has those that are `held`, and those `cancelled` or `abandoned` there.
  enum class Place : std::uint8_t {
    none,
    posted,
    sender,
    puller,
    elsewhere,
    claimed,
    held,
    cancelled,
    abandoned
  };
  Place place = Place::none;
  PoolIndex index = no_index;
  Context context;
  Stamp posted;
};

/// An envelope outside its context's queue.
struct Kept {
  Envelope envelope;
  Context context;
  /// While it is set aside, the claim that it goes back to. It is never matched again.
  std::optional<wire::RequestId> claim;
};

struct Claimed {
  Kept message;
  Cause voided = Cause::none;  ///< If so, the message has been set aside, dropped or received.
  std::optional<wire::RequestId> fetch;  ///< The receive that is fetching it.
};

/// A receive into whose buffer a kept message is being copied. The message stays where it is until
/// that copy has shown whether the buffer is good.
struct Trial {
  PostedReceive receive;
  Kept message;
  std::optional<wire::CompletionReport> failure;  ///< If it was aborted after its copy had begun.
};

/// A context in which receives are on trial, so that others may have to wait for their messages.
struct Blockage {
  /// A receive, or else a message, that has come and could not be matched at once.
  struct Note {
    std::optional<PostedReceive> receive;
    wire::PeerId source;
    Tag tag;
  };

  std::size_t trials = 0;
  std::deque<Note> notes;
  bool needs_all_receives = false;  ///< Whether every receive stands in for the notes.
  bool may_have_cleared = false;    ///< A trial has ended since the notes were last gone through.
  /// The machines that were sent back a message, at the cap, for which a blocked receive waits.
  std::set<wire::MachineId> bypassed;
};

/// A peer that this endpoint has been told is lost. While there is one, nothing from the peer
/// matches and nothing goes to it, so no loss can pass unnoticed. It ends when the application
/// acknowledges the peer's return.
struct Quarantine {
  Cause cause{};
  Incarnation incarnation;
  std::uint32_t lost_serial = 0;  ///< 0 for the successor of a peer that left, which was no loss.
  std::uint32_t returned_serial = 0;  ///< 0 until it has.
  bool acknowledged = false;          ///< The loss.
  bool own_absence = false;           ///< The loss came of this endpoint's stop or pause.
  bool returned_as_stranger =
      false;  ///< So the provider resumes, even if it enrols the peer first.
  std::vector<Kept> set_aside;
  /// Messages past this were sent after the return, so giving up on the loss leaves them alone.
  wire::SequenceNumber returned_at{UINT64_MAX};
  bool follows_failure = false;  ///< It is the successor of a peer that left, and then failed.
  std::uint32_t ticks_unacknowledged = 0;  ///< Counted only for a return that may be neglected.
  /// The latest that an address has named under the peer's present agent.
  std::optional<Incarnation> successor;

  /// Whether that address is still ahead of the stream. A leaver's messages must stay receivable.
  [[nodiscard]] bool awaits_successor_of(const Member& member) const {
    return successor && member.state != wire::MemberState::left &&
           wire::is_later(*successor, member.incarnation);
  }
};

struct Endpoint {
  Endpoint(wire::PeerId identity, std::uint64_t unexpected_bytes)
      : id(identity), payloads(unexpected_bytes) {}

  ContextQueues& queues(Context context) {
    if (recent_queues == nullptr || context != recent_context) {
      const auto [entry, is_new] = contexts.try_emplace(context);
      if (is_new) context_index.add(context, entry->second);
      recent_queues = &entry->second;
      recent_context = context;
    }
    return *recent_queues;
  }

  ContextIndex::Entry index_entry(Context context) {
    const auto found = members.find(context);
    return {context, queues(context), found != members.end() ? &found->second : nullptr};
  }

  /// Must follow each push to the context's queues, with the receive or the message's source.
  template <typename Reason>
  void list(Context context, const Reason& reason) {
    if (queues(context).is_listed) context_index.list(index_entry(context), reason);
  }

  /// Visits at least the contexts that hold a message of one of the peers.
  template <typename Visit>
  void for_contexts_concerning(std::span<const wire::PeerId> peers, Visit visit) {
    for (const Context context : context_index.concerning(peers)) visit(context, queues(context));
  }

  [[nodiscard]] bool awaits_message_in(Context context) const {
    const auto found = contexts.find(context);
    return found != contexts.end() && !found->second.posted.empty();
  }

  /// Only then may a receive that waits accept a message that is kept.
  [[nodiscard]] bool is_blocked(Context context) const {
    return !blockages.empty() && blockages.contains(context);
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
    return closed.find(context);
  }

  void dismiss(Context context, wire::PeerId peer) {
    const auto found = members.find(context);
    if (found == members.end()) return;
    const bool awaited = awaits_message_in(context);
    found->second.dismiss(peer, awaited ? next_order : 0);
    if (awaited) outlived_groups.insert(context);
    if (found->second.size() == 0) members.erase(found);
  }

  void forget_dismissed() {
    std::erase_if(outlived_groups, [&](Context context) {
      if (awaits_message_in(context)) return false;
      members[context].forget_dismissed();
      if (members[context].size() == 0) members.erase(context);
      return true;
    });
  }

  Quarantine* quarantine(wire::PeerId peer) {
    if (quarantined.empty()) return nullptr;
    const auto found = quarantined.find(peer);
    return found != quarantined.end() ? &found->second : nullptr;
  }

  /// If the fetch has ended with the sender's loss, so does each further receive of that claim.
  void end_fetch_of_claim(wire::RequestId receive, Cause cause) {
    const auto fetch = fetched_claims.extract(receive);
    if (!fetch) return;
    Claimed& claimed = claims.at(fetch.mapped());
    claimed.fetch.reset();
    if (cause >= Cause::peer_left && cause <= Cause::self_stopped) claimed.voided = cause;
  }

  wire::PeerId id;
  std::optional<SessionId> session;  ///< A rank's endpoint exists before its process attaches.
  wire::Owner owner;
  bool alive = true;
  bool receiving = true;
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
  /// The machines whose rosters have left it out, as a write or atomic of theirs may yet land. Its
  /// origin may have seen that operation fail.
  std::set<wire::MachineId> untold_of_return;

  std::vector<RequestRecord> requests;
  std::size_t unfinished = 0;  ///< Requests and regions: what may still touch its memory.

  std::map<Context, ContextQueues> contexts;
  ContextIndex context_index;
  ContextQueues* recent_queues = nullptr;
  Context recent_context;
  Context last_swept;              ///< In the search for those that are idle.
  std::size_t contexts_swept = 0;  ///< How many there were after its last step.
  std::uint64_t next_order = 0;    ///< For receives, in all contexts.
  std::map<wire::RequestId, Trial> trials;
  std::map<Context, Blockage> blockages;
  /// The claims whose messages are on trial, each with the further receives that wait for that.
  std::map<wire::RequestId, std::vector<wire::ReceiveClaimedCommand>> claims_on_trial;
  std::map<wire::RequestId, Claimed> claims;
  /// The claim of each receive that is fetching a claimed message.
  std::map<wire::RequestId, wire::RequestId> fetched_claims;
  wire::ClosedContexts closed;
  wire::BrokenGroups broken_groups;
  /// Apart from the queues, which are walked, so that a group that is idle costs no time.
  std::map<Context, ContextMembers> members;
  MachineSet unenrolled;  ///< Those that it has been given names on, for a group that is to come.
  std::set<Context> outlived_groups;  ///< Where receives were waiting when a group was dropped.

  PayloadStore payloads;
  std::uint64_t envelopes = 0;  ///< Those that count towards the machine's cap.
  /// The others. The limit on requests bounds them, and they take nobody's room.
  std::uint64_t claims_past_cap = 0;
  std::set<wire::MachineId> declined;            ///< Machines that were told to send no payloads.
  std::map<wire::MachineId, Backpressure> held;  ///< The same for envelopes.
  wire::MachineId last_offered;                  ///< Of those.
  Searches searches;

  std::map<wire::PeerId, Quarantine> quarantined;
  /// The starts under which it has been given peers' addresses, before those were met.
  std::map<wire::PeerId, wire::AgentId> later_starts;
  /// The latest incarnation of each peer that an address has named before the stream did. Accesses
  /// of earlier ones are refused, whether or not the peer counts as lost.
  std::map<wire::PeerId, Incarnation> named_successors;
  /// For each machine of another job that has rejoined, by that job and its number there: the
  /// latest seat that an address has named. Each seat has names of its own here, so only this links
  /// them.
  std::map<std::pair<std::uint64_t, wire::MachineId>, Duration> named_seats;
  std::size_t unacknowledged_losses = 0;
  /// Those that had left when it attached to a new agent, so that their messages went with the old
  /// one. No event tells of them, so they count as lost until it has acknowledged its own loss.
  std::set<wire::PeerId> bygone_leavers;
  /// The peers that have sent it a message, as far as those are no ranks.
  std::set<wire::PeerId> heard_from;
  /// False unless one among `quarantined` has returned, and the application may have had no error.
  bool may_neglect_return = false;
  std::uint32_t last_serial = 0;
};

}  // namespace orrery::core
