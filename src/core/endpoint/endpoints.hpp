// This machine's endpoints, and the one way in which their requests complete.
#pragma once

#include <algorithm>
#include <memory>
#include <tl/expected.hpp>

#include "base/invariant.hpp"
#include "core/endpoint/direct_observer.hpp"
#include "core/endpoint/seats.hpp"
#include "core/environment.hpp"
#include "core/membership/directory.hpp"
#include "wire/layout.hpp"

namespace orrery::core {

/// No process has addresses this high, and sums of such numbers can't wrap.
inline constexpr std::uint64_t address_limit = std::uint64_t{1} << 57;

constexpr bool is_possible(wire::Extent memory) {
  return memory.length < address_limit &&
         (memory.length == 0 || memory.address < address_limit || wire::is_packed(memory.address));
}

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

class Endpoints final : CopyClient {
 public:
  Endpoints(Environment& environment, Directory& directory)
      : environment_(environment), directory_(directory) {}

  void set_direct_observer(DirectObserver& observer) { direct_ = &observer; }
  DirectObserver& direct() { return *direct_; }
  CopyQueue& copies() { return copies_; }
  [[nodiscard]] const CopyQueue& copies() const { return copies_; }
  Seats& seats() { return seats_; }
  SlotState& seat_of(const Endpoint& endpoint) { return seats_[endpoint.id.slot]; }
  /// Null unless there is one.
  [[nodiscard]] const Endpoint* in(wire::Slot slot) const {
    return slot.value < seats_.size() ? seats_[slot].endpoint.get() : nullptr;
  }

  Endpoint* in(wire::Slot slot) {
    return slot.value < seats_.size() ? seats_[slot].endpoint.get() : nullptr;
  }
  [[nodiscard]] std::size_t count() const { return filled_.size(); }

  /// Gives an empty seat a new endpoint.
  void fill(SlotState& seat) {
    const wire::Slot slot = seat.member.slot;
    seat.endpoint = std::make_unique<Endpoint>(wire::PeerId{directory_.self().id, slot});
    seat.endpoint->closed_at_predecessors = std::exchange(seat.closed, {});
    seat.endpoint->broken_groups = std::exchange(seat.broken_groups, {});
    filled_.insert(std::ranges::upper_bound(filled_, slot), slot);
  }
  std::unique_ptr<Endpoint> vacate(SlotState& seat) {
    std::erase(filled_, seat.member.slot);
    if (const Endpoint& last = *seat.endpoint; directory_.is_rank(last.id)) {
      seat.closed = last.closed_at_predecessors;
      last.closed.for_each([&](const wire::ClosedRun& run) { seat.closed.close(run); });
      seat.broken_groups = last.broken_groups;
    }
    return std::move(seat.endpoint);
  }

  /// In the order of their slots. A visit may fill and vacate seats.
  template <typename Visit>
  void for_each(Visit visit) {
    for (auto next = filled_.begin(); next != filled_.end();) {
      const wire::Slot slot = *next;
      visit(*seats_[slot].endpoint);
      next = std::ranges::upper_bound(filled_, slot);
    }
  }

  /// Of the seats that have an endpoint.
  template <typename Wanted>
  [[nodiscard]] bool any_seat(Wanted wanted) const {
    return std::ranges::any_of(filled_, [&](wire::Slot slot) { return wanted(seats_[slot]); });
  }

  /// The endpoint that a frame is for, or why the frame is refused.
  tl::expected<Endpoint*, Cause> addressed(wire::Slot slot, wire::Life life) {
    if (slot.value >= seats_.size()) return tl::unexpected(Cause::bad_rank);
    const SlotState& seat = seats_[slot];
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

  void note_acquaintance(Endpoint& endpoint, wire::PeerId peer) {
    if (!directory_.is_rank(peer)) endpoint.acquaintances.insert(name_of(peer));
  }

  /// Visits the peers in runs that no rule tells apart, so that the first of each can stand for
  /// all of it. A visit may change the records of its own run.
  template <typename Visit>
  void for_each_run(Endpoint& endpoint, wire::PeerRange peers, Visit visit) {
    while (peers.first <= peers.last) {
      wire::PeerRange run = directory_.alike_from(endpoint.peers.start_of(peers));
      // What waits for a store, or for a direct connection's fence, does so for one peer.
      if (run.size() > 1 &&
          (endpoint.has_late_store() || !endpoint.withheld.empty() ||
           !endpoint.untold_of_return.empty() || direct_->connects(endpoint, run))) {
        run = run.first;
      }
      peers.first = run.last + 1;
      visit(run);
    }
  }
  /// The same for those that are in quarantine.
  template <typename Visit>
  void for_each_quarantined(Endpoint& endpoint, wire::PeerRange peers, Visit visit) {
    while (peers.first <= peers.last && endpoint.peers.quarantined() > 0) {
      const wire::PeerRange part = endpoint.peers.start_of(peers);
      peers.first = part.last + 1;
      if (endpoint.quarantine(part.first) != nullptr) for_each_run(endpoint, part, visit);
    }
  }
  template <typename Visit>
  void for_each_quarantined(Endpoint& endpoint, Visit visit) {
    for (const wire::PeerRange peers : endpoint.peers.where(&PeerRecord::quarantine))
      for_each_run(endpoint, peers, visit);
  }

  /// Why `endpoint` can't start anything with `peer` now, if there is a reason.
  Cause obstacle(Endpoint& endpoint, wire::PeerId peer) {
    if (const Quarantine* quarantine = endpoint.quarantine(peer)) {
      return quarantine->returned_serial != 0 ? Cause::peer_returned : quarantine->cause;
    }
    const Member* member = directory_.find(peer);
    if (member == nullptr) return Cause::bad_rank;
    // A rank that runs again counts as stopped until the stores into it have landed.
    if (endpoint.has_late_store() && member->state == wire::MemberState::present &&
        seat_of(endpoint).member.state == wire::MemberState::stopped) {
      return Cause::self_stopped;
    }
    return member->state != wire::MemberState::left ? cause_of(member->state)
                                                    : cause_for_leaver(endpoint, peer);
  }
  /// What it had sent may have gone with this endpoint's last agent, which `peer_left` would hide.
  static Cause cause_for_leaver(Endpoint& endpoint, wire::PeerId peer) {
    const Quarantine* own = endpoint.quarantine(endpoint.id);
    const bool untold = own != nullptr && own->cause == Cause::agent_lost && !own->acknowledged;
    return untold || endpoint.peers[peer].is_bygone_leaver ? Cause::agent_lost : Cause::peer_left;
  }

  /// False if the rank may not use that number.
  static bool begin(Endpoint& endpoint, wire::RequestId request) {
    if (request.value >= endpoint.requests.size()) {
      if (request.value >= wire::request_limit) return false;
      endpoint.requests.resize(request.value + 1);
    }
    RequestRecord& record = endpoint.requests[request.value];
    if (record.place != RequestRecord::Place::none) return false;
    record.place = RequestRecord::Place::elsewhere;
    ++endpoint.unfinished;
    return true;
  }

  /// Whether a payload of that length may go to the rank with its completion.
  bool passes_payload(const Endpoint& endpoint, std::uint64_t length) {
    return length == 0 ||
           (length <= wire::inline_limit && endpoint.withheld.has_room_for_payloads() &&
            environment_.host.takes_payload(*endpoint.session));
  }

  /// Every request ends here, once, and only when nothing can touch its buffer any more.
  void complete(Endpoint& endpoint, const wire::CompletionReport& report, ByteView payload = {},
                bool as_news = false) {
    RequestRecord& record = endpoint.requests[report.request.value];
    ORRERY_INVARIANT(record.place != RequestRecord::Place::none);
    record.place = RequestRecord::Place::none;
    ORRERY_INVARIANT(endpoint.unfinished > 0);
    --endpoint.unfinished;
    // What ends with its own rank's death is unfinished in a trace, and blames no peer.
    if (!endpoint.alive) return;
    environment_.tracer.reached(wire::Milestone::completed, endpoint.id, report, report.protocol);
    wire::CompletionReport named = report;
    named.peer = name_of(report.peer);
    if (endpoint.withheld.empty() && !endpoint.has_late_store()) [[likely]] {
      return environment_.host.complete(*endpoint.session, named, payload);
    }
    pass_or_withhold(
        endpoint, {named, {payload.begin(), payload.end()}, as_news || is_news(endpoint, report)});
  }

  /// The same with a payload of any length, which is first copied into its buffer if need be.
  void complete_with_result(Endpoint& endpoint, const wire::CompletionReport& report,
                            ByteView payload);
  /// Fails the requests that wait for such a copy, unless it has begun.
  void abort_results(Endpoint& endpoint, Cause cause);

  /// Whatever its cause, it follows a stuck write of its peer, as news of that peer's end would.
  void complete_as_news(Endpoint& endpoint, const wire::CompletionReport& report) {
    complete(endpoint, report, {}, true);
  }

  void announce(Endpoint& endpoint, wire::PeerReport report);
  /// Whether such an error would have to wait for a store now.
  bool would_withhold(Endpoint& endpoint, wire::PeerId peer, Cause cause);
  /// Nothing is withheld from the matcher.
  template <Plain Record>
  void notify(Endpoint& endpoint, const Record& notice, ByteView payload = {},
              bool is_urgent = true) {
    if (!endpoint.session) return keep_for_attachment(endpoint, bytes_of(notice), payload);
    if (endpoint.alive)
      environment_.host.notify(*endpoint.session, bytes_of(notice), payload, is_urgent);
  }
  /// Gives the endpoint its session, and that the notices which have waited for it.
  void attach(Endpoint& endpoint, SessionId session);
  /// After a store has ended: passes on the withheld reports that no longer have to wait.
  void release_reports(Endpoint& endpoint);

  void fail(Endpoint& endpoint, wire::RequestId request, Cause cause,
            wire::PeerId peer = wire::any_peer) {
    complete(endpoint, {.cause = cause, .request = request, .peer = peer});
  }

 private:
  void copied(Endpoint& endpoint, PoolIndex token, const Copy& copy) override;
  static void keep_for_attachment(Endpoint& endpoint, ByteView notice, ByteView payload);
  void end_result(Endpoint& endpoint, PoolIndex token, Cause cause);
  void pass_or_withhold(Endpoint& endpoint, WithheldReports::Entry entry);
  bool tells_of(wire::PeerId name, wire::PeerId writer);
  bool is_news(Endpoint& endpoint, const wire::CompletionReport& report);

  Environment& environment_;
  Directory& directory_;
  DirectObserver* direct_ = nullptr;
  CopyQueue copies_;
  Pool<wire::CompletionReport> results_;  ///< Of the requests whose payloads are being copied.
  Seats seats_;
  /// The slots that have an endpoint, in order. Tens of thousands of others may have been left.
  std::vector<wire::Slot> filled_;
};

}  // namespace orrery::core
