// The life of this machine's own endpoints, which every linked machine hears of in order.
//
//   expected --> present <--> stopped
//       |           |            |
//       +-------> left, or dead <+        a dead rank's slot may be taken by a successor
//
// So may the slot of a rank that left, if its process then failed and the launcher restarts it.
//
// A successor of the agent takes the seats over from the ledger. A process that had attached is
// awaited: nobody hears of it until it has attached again, or has stayed away for a lease, which
// counts as a stop.
//
// An endpoint into which a write has begun to store stays stopped, or lost to that write's machine,
// until the write has landed. That machine doesn't hear of its leave before then either.
#pragma once

#include "core/endpoint/peer_failures.hpp"
#include "core/membership/detector.hpp"
#include "core/message/receiver.hpp"
#include "core/message/responder.hpp"
#include "wire/attach.hpp"

namespace orrery::core {

class RankLifecycle : EnginePart {
 public:
  /// The parts that hold operations of an endpoint.
  struct Holders {
    Receiver& receiver;
    Sender& sender;
    Puller& puller;
    Responder& responder;
    AccessResponder& accesses;
    Regions& regions;
    PinCache& pins;
    PeerFailures& losses;
    Quarantines& quarantines;
    Standings& standings;
  };

  RankLifecycle(const EnginePart& common, Detector& detector, Ledger& ledger, Holders holders);

  /// Takes over a seat from the earlier agents, before anybody attaches.
  void inherit(const wire::LedgerLine& line);
  /// Seats a process in a rank's slot, or in a new one for `no_slot`. A survivor may ask for a
  /// further endpoint's slot too.
  tl::expected<Endpoint*, wire::AttachRefusal> seat(wire::Slot slot, bool survivor,
                                                    wire::Owner owner);
  /// One that has stopped receiving refuses messages under later agents too. Only a new process in
  /// its seat receives again.
  void set_receiving(Endpoint& endpoint, bool receiving);
  /// At each tick. True if the endpoint has just resumed.
  bool watch(Endpoint& endpoint, const Silence& silence);
  /// Another machine has given it up. Unless a new life has begun already, one must, since that is
  /// what tells both sides to forget what was under way.
  void stop_if_was_overdue(Endpoint& endpoint);
  /// Succeeds once every linked machine has acknowledged the leave. Fails if one of them is lost
  /// first, or if one that may keep the endpoint's messages is lost already: such a machine can't
  /// tell the leave from a death, unless it reaches this agent again. After a failure, the others
  /// are waited for only until the LeaveDeadline.
  void leave(Endpoint& endpoint, const wire::LeaveCommand& command);
  /// The link to the machine has been given up, for `peer_died` if its agent has a successor.
  void note_loss(const Machine& machine, Cause cause);
  /// From now on the host hears nothing of the session but its release.
  void die(Endpoint& endpoint);
  /// A process has ended. If it has attached to this agent, that is known already.
  void miss(const wire::RankExit& exit);
  /// Stands in for the pulse of a rank that has yet to attach.
  void note_pause(const wire::RankPause& pause);

  /// `gap` is the time since the last tick.
  void tick(Duration gap);
  void write_roster(Machine& machine);
  /// A copy or a stranded slice has ended. Tells what had to wait for the stores into the endpoint.
  void note_landing(Endpoint& endpoint);
  /// Lets go of the departed endpoints that nothing refers to any more.
  void flush() {
    if (std::exchange(liveness_changed_, false)) tell_of_endpoints();
    if (!departing_.empty()) std::erase_if(departing_, [&](auto& gone) { return dismiss(*gone); });
  }
  /// A dead endpoint doesn't count while a slow page keeps it.
  [[nodiscard]] bool has_departing() const {
    return std::ranges::any_of(departing_, [](const auto& gone) {
      return gone->alive || (!gone->copies.is_in_flight() && gone->stranded_slices == 0);
    });
  }

 private:
  [[nodiscard]] Endpoint* leaver_of(const SlotState& seat) const;
  [[nodiscard]] bool may_tell(const SlotState& seat, const Machine& machine) const;
  SlotState& add_seat();
  SlotState* reuse_seat();
  void welcome(SlotState& seat, wire::Owner owner, bool is_news);
  void stop(SlotState& seat);
  void note_failure(const SlotState& seat, wire::MemberState state);
  void tell_of_endpoints();
  void change(SlotState& seat, wire::MemberState state);
  void tell_of_last_send(Endpoint& leaver);
  void tell_last_words(const Endpoint& leaver);
  void tell_of_leave(SlotState& seat);
  void tell_of_change(const SlotState& seat);
  void abort_transfers(Endpoint& endpoint, Cause cause);
  void depart(Endpoint& endpoint, wire::MemberState state, Cause cause);
  void note_untold(Endpoint& leaver, const Machine& machine) const;
  void keep_deadline(Endpoint& leaver);
  void end_remote_transfers(const Endpoint& leaver);
  bool dismiss(Endpoint& endpoint);

  Detector& detector_;
  Ledger& ledger_;
  Holders holders_;
  std::vector<std::unique_ptr<Endpoint>> departing_;
  /// Each is kept for `failure_lifetime`. A slot adds one for each stop or death.
  std::vector<FailureList::Entry> recent_failures_;
  /// Neighbours that were linked only to hear of a leave. Their loss fails none.
  MachineSet witnesses_;
  LastWords::Speakers last_speakers_;
  std::size_t next_to_reuse_ = 0;
  std::uint16_t latest_tenure_ = 0;  ///< The first generation of the last that has begun.
  bool liveness_changed_ = false;
};

}  // namespace orrery::core
