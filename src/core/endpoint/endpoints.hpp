// This machine's endpoints, and the one way in which their requests complete.
#pragma once

#include <algorithm>
#include <memory>
#include <tl/expected.hpp>

#include "base/invariant.hpp"
#include "core/endpoint/endpoint.hpp"
#include "core/environment.hpp"
#include "core/membership/directory.hpp"
#include "core/membership/rank_liveness.hpp"

namespace orrery::core {

/// A slot: the truth that MemberFrames spread.
struct SlotState {
  wire::MemberFrame member;
  std::unique_ptr<Endpoint> endpoint;  ///< Null once it has died or left. `Endpoints` sets it.
  bool restart_expected = false;       ///< The launcher has announced a successor, yet to attach.
  /// The processes that have left and have a successor here, oldest first. Those that followed one
  /// another share a frame, so only a stop or a death adds one.
  std::vector<wire::MemberFrame> earlier_leavers;
  std::optional<wire::DeathNoticeFrame>
      death_notice;                             ///< Of the last rank to die here, under any agent.
  std::vector<wire::LastWordFrame> last_words;  ///< Of the last process to leave.
  /// It follows the last process that lived to the end of its leave. Addresses carry it.
  std::uint16_t generation_after_leave = 0;
  RankLiveness liveness;

  /// The incarnation that had the slot under an earlier agent, if any did.
  std::optional<Incarnation> former;
  bool left_under_predecessor = false;
  /// Its process had attached to an earlier agent, and has yet to attach to this one.
  bool awaited = false;
  bool halted = false;  ///< Its launcher has seen the process stop before it attached.
  /// For how long a process that has no session, and so no pulse, has seemed not to run.
  std::optional<Silence> absence;
};

/// Why an operation with an endpoint in this state fails.
constexpr Cause cause_of(wire::MemberState state) {
  switch (state) {
    case wire::MemberState::present: return Cause::none;
    case wire::MemberState::stopped: return Cause::peer_stopped;
    case wire::MemberState::dead: return Cause::peer_died;
    case wire::MemberState::left: return Cause::peer_left;
    default: return Cause::bad_rank;
  }
}

constexpr bool is_stop(Cause cause) {
  return cause == Cause::peer_stopped || cause == Cause::self_stopped;
}

/// What to tell the other party of a transfer that failed here.
constexpr Cause as_seen_by_peer(Cause cause) {
  if (cause == Cause::closed) return Cause::peer_left;
  return cause == Cause::self_stopped ? Cause::peer_stopped : cause;
}

/// A source that can't be read counts as withdrawn, which spares a receive the blame for the
/// sender's buffer. To the send, write or read that named that source, it is a bad buffer.
constexpr Cause as_seen_by_origin(Cause cause) {
  return cause == Cause::message_withdrawn ? Cause::bad_buffer : cause;
}

class Endpoints {
 public:
  Endpoints(Environment& environment, Directory& directory)
      : environment_(environment), directory_(directory) {}

  std::vector<SlotState>& seats() { return seats_; }
  SlotState& seat_of(const Endpoint& endpoint) { return seats_[endpoint.id.slot.value]; }
  /// Null unless there is one.
  [[nodiscard]] const Endpoint* in(wire::Slot slot) const {
    return slot.value < seats_.size() ? seats_[slot.value].endpoint.get() : nullptr;
  }

  [[nodiscard]] std::size_t count() const { return filled_.size(); }

  /// Gives an empty seat a new endpoint.
  void fill(SlotState& seat) {
    const wire::Slot slot = seat.member.slot;
    seat.endpoint = std::make_unique<Endpoint>(wire::PeerId{directory_.self().id, slot},
                                               environment_.settings.unexpected_bytes);
    filled_.insert(std::ranges::upper_bound(filled_, slot), slot);
  }
  std::unique_ptr<Endpoint> vacate(SlotState& seat) {
    std::erase(filled_, seat.member.slot);
    return std::move(seat.endpoint);
  }

  /// In the order of their slots. A visit may fill and vacate seats.
  template <typename Visit>
  void for_each(Visit visit) {
    for (auto next = filled_.begin(); next != filled_.end();) {
      const wire::Slot slot = *next;
      visit(*seats_[slot.value].endpoint);
      next = std::ranges::upper_bound(filled_, slot);
    }
  }

  /// The endpoint that a frame is for, or why the frame is refused.
  tl::expected<Endpoint*, Cause> addressed(wire::Slot slot, wire::Life life) {
    if (slot.value >= seats_.size()) return tl::unexpected(Cause::bad_rank);
    const SlotState& seat = seats_[slot.value];
    if (const Cause cause = cause_of(seat.member.state); cause != Cause::none) {
      return tl::unexpected(cause);
    }
    if (seat.member.life != life) return tl::unexpected(Cause::peer_died);
    // The host may get to the news of a death only after input that came later.
    const std::optional<SessionId> session = seat.endpoint->session;
    if (session && environment_.host.has_died(*session)) return tl::unexpected(Cause::peer_died);
    return seat.endpoint.get();
  }

  wire::PeerId name_of(wire::PeerId peer) { return directory_.name_of(peer); }

  /// Why `endpoint` can't start anything with `peer` now, if there is a reason.
  Cause obstacle(Endpoint& endpoint, wire::PeerId peer) {
    if (const Quarantine* quarantine = endpoint.quarantine(peer)) {
      return quarantine->returned_serial != 0 ? Cause::peer_returned : quarantine->cause;
    }
    const Member* member = directory_.find(peer);
    if (member == nullptr) return Cause::bad_rank;
    if (member->state != wire::MemberState::left) return cause_of(member->state);
    // What a leaver had sent has gone with this endpoint's last agent, which `peer_left` would
    // hide.
    const Quarantine* own = endpoint.quarantine(endpoint.id);
    const bool untold = own != nullptr && own->cause == Cause::agent_lost && !own->acknowledged;
    return untold || endpoint.bygone_leavers.contains(peer) ? Cause::agent_lost : Cause::peer_left;
  }

  /// False if the rank may not use that number.
  static bool begin(Endpoint& endpoint, wire::RequestId request, wire::Extent lent = {}) {
    if (request.value >= endpoint.requests.size()) {
      if (request.value >= wire::request_limit) return false;
      endpoint.requests.resize(request.value + 1);
      endpoint.lent.resize(request.value + 1);
    }
    RequestRecord& record = endpoint.requests[request.value];
    if (record.place != RequestRecord::Place::none) return false;
    record.place = RequestRecord::Place::elsewhere;
    endpoint.lent[request.value] = lent;
    ++endpoint.unfinished;
    return true;
  }

  /// Every request ends here, once, and only when nothing can touch its buffer any more.
  void complete(Endpoint& endpoint, const wire::CompletionReport& report, ByteView payload = {},
                bool as_news = false) {
    RequestRecord& record = endpoint.requests[report.request.value];
    ORRERY_INVARIANT(record.place != RequestRecord::Place::none &&
                     record.place != RequestRecord::Place::claimed);
    record.place = RequestRecord::Place::none;
    --endpoint.unfinished;
    if (!endpoint.fetched_claims.empty()) endpoint.end_fetch_of_claim(report.request, report.cause);
    // What ends with its own rank's death is unfinished in a trace, and blames no peer.
    if (!endpoint.alive) return;
    environment_.tracer.reached(wire::Milestone::completed, endpoint.id, report, report.protocol);
    wire::CompletionReport named = report;
    named.peer = name_of(report.peer);
    Host& host = environment_.host;
    if (host.is_held_up(*endpoint.session) && depends_on_holdup(endpoint, report, as_news))
        [[unlikely]] {
      return host.complete_after_holdup(*endpoint.session, named, payload);
    }
    host.complete(*endpoint.session, named, payload);
  }

  /// Whatever its cause, it follows a stuck write of its peer, as news of that peer's end would.
  void complete_as_news(Endpoint& endpoint, const wire::CompletionReport& report) {
    complete(endpoint, report, {}, true);
  }

  void announce(Endpoint& endpoint, wire::PeerReport report) {
    if (!endpoint.session) return;
    // A late writer's machine is not told that this endpoint is back, so none may be sent to there.
    const bool is_untold =
        report.change != PeerChange::lost && endpoint.late_writers.contains(report.peer.machine);
    report.peer = name_of(report.peer);
    Host& host = environment_.host;
    if (host.is_held_up(*endpoint.session) &&
        (is_untold || endpoint.late_origins.contains(report.peer))) {
      return host.announce_after_holdup(*endpoint.session, report);
    }
    host.announce(*endpoint.session, report);
  }

  /// A write or atomic of that peer is in the copy that holds the endpoint up.
  void note_late_write(Endpoint& endpoint, wire::PeerId origin) {
    endpoint.late_writers.insert(origin.machine);
    endpoint.late_origins.insert(name_of(origin));
  }

  void fail(Endpoint& endpoint, wire::RequestId request, Cause cause,
            wire::PeerId peer = wire::any_peer) {
    complete(endpoint, {.cause = cause, .request = request, .peer = peer});
  }

 private:
  bool depends_on_holdup(Endpoint& endpoint, const wire::CompletionReport& report, bool as_news) {
    return report.request == endpoint.leave_request ||
           ((as_news || is_news(endpoint, report)) &&
            endpoint.late_origins.contains(name_of(report.peer))) ||
           environment_.host.may_yet_touch(*endpoint.session, endpoint.lent[report.request.value]);
  }

  /// Whether the error may be the first to tell that its peer is gone. Most follow an event, but a
  /// leave makes none, and neither does the loss of a leaver's machine. One that repeats an event
  /// which has passed must not wait, as a receive after the acknowledgement would overtake it.
  bool is_news(Endpoint& endpoint, const wire::CompletionReport& report) {
    const Cause cause = report.cause;
    if (cause == Cause::peer_left || cause == Cause::self_stopped) return true;
    if (cause != Cause::peer_died && cause != Cause::peer_stopped &&
        cause != Cause::peer_unreachable && cause != Cause::agent_lost) {
      return false;
    }
    const Quarantine* loss = endpoint.quarantine(report.peer);
    if (loss == nullptr) {
      // A claim keeps the cause of a loss after the peer's return has been acknowledged.
      const Member* member = directory_.find(report.peer);
      return member == nullptr || member->state != wire::MemberState::present ||
             member->lost != Cause::none;
    }
    return loss->cause != cause ||
           (report.incarnation != Incarnation{} && report.incarnation != loss->incarnation);
  }

  Environment& environment_;
  Directory& directory_;
  std::vector<SlotState> seats_;
  /// The slots that have an endpoint, in order. Tens of thousands of others may have been left.
  std::vector<wire::Slot> filled_;
};

}  // namespace orrery::core
