// What the loss and return of a peer mean for one endpoint here. Only the agent keeps this state
// machine. The endpoint's matcher is told what follows from it, by Standings.
//
//                lost                      returned                     acknowledged
//   in standing -----> quarantined, away ------------> quarantined, back ------------> in standing
//                             ^------------- lost again -------+
//
// While a peer is quarantined, its messages are set aside. Those whose senders were never told of
// their arrival, or whose senders have a successor, are dropped before they can match again. One
// that a claim held goes back to that claim instead.
//
// A peer that leaves is not lost. If its slot gets a successor, the peer goes straight from good
// standing to "quarantined, back", and the leaver's messages stay receivable as orphans. A
// successor that has been announced is lost with its machine, even if it has not joined yet.
//
// An endpoint that has had `peer_left` of a peer amid its leave hears of that peer's loss only once
// it has taken the peer's messages. To any other, that is a loss like all others.
#pragma once

#include "core/endpoint/standings.hpp"
#include "core/transfer/access_responder.hpp"

namespace orrery::core {

class Quarantines : EnginePart {
 public:
  Quarantines(const EnginePart& common, Standings& standings, AccessResponder& accesses)
      : EnginePart(common), standings_(standings), accesses_(accesses) {}

  /// Tells a newly attached endpoint of the losses so far.
  void brief(Endpoint& endpoint);
  /// Tells it which incarnations of the job's ranks it starts with.
  void acquaint(Endpoint& endpoint);

  void quarantine(Endpoint& endpoint, std::span<const wire::PeerRange> lost, Cause cause);
  void quarantine(Endpoint& endpoint, wire::PeerRange lost, Cause cause) {
    quarantine(endpoint, {&lost, 1}, cause);
  }
  /// The endpoint has nothing left to receive of a peer that is amid its leave, or was lost in it.
  void note_drained(Endpoint& endpoint, wire::PeerId peer);
  /// The leaver's slot is about to pass to a successor, whose return is reported next.
  void await_successor(Endpoint& endpoint, wire::PeerId leaver, bool has_failed);
  /// The endpoint was out of touch, so it has lost every peer, and itself as one. `reconcile` then
  /// reports those that are there.
  void quarantine_from_all(Endpoint& endpoint, Cause cause);
  /// For those of the peers that are in quarantine.
  void report_return(Endpoint& endpoint, wire::PeerRange peers, bool follows_leave = false);
  void reconcile(Endpoint& endpoint);
  /// Several peers must be one of `Endpoints::for_each_run`, as for the private functions.
  void reconcile(Endpoint& endpoint, wire::PeerRange peers);
  void acknowledge(Endpoint& endpoint, const wire::AcknowledgeCommand& command);

  /// Drops what the machine sent past the last acknowledgement that it saw. It has failed those
  /// sends, so they must not take effect once the two sides resume.
  void fence(const Machine& machine, std::uint64_t acknowledged);
  /// The same for one endpoint that the machine has forsaken, which may have resumed by itself.
  void fence(Endpoint& endpoint, const Machine& machine, std::uint64_t acknowledged);
  /// Finds the returns that applications neglect.
  void tick();

 private:
  static void keep(Endpoint& endpoint, wire::PeerRange peers,
                   const std::optional<Quarantine>& quarantine) {
    endpoint.peers.set(peers, &PeerRecord::quarantine, quarantine);
  }
  void note_loss(Endpoint& endpoint, wire::PeerRange peers, Cause cause);
  bool is_back(const PeerRecord& record, wire::PeerId peer);
  void note_return(Endpoint& endpoint, wire::PeerRange peers, bool follows_leave);
  void acknowledge(Endpoint& endpoint, wire::PeerRange peers,
                   const wire::AcknowledgeCommand& command);
  bool is_amid_known_leave(const Endpoint& endpoint, wire::PeerId peer);
  void end_leave(Endpoint& endpoint, wire::PeerId leaver, Cause cause);
  void fence(Endpoint& endpoint, std::span<const wire::PeerRange> runs, std::uint64_t acknowledged,
             wire::Discarded which);
  void note_bygone_leavers(Endpoint& survivor);
  static bool forget_bygone_leavers(Endpoint& survivor);
  bool awaits_word_of(wire::PeerId peer);
  Incarnation lost_incarnation(wire::PeerId peer, Cause cause);
  void announce_loss(Endpoint& endpoint, wire::PeerRange peers, Incarnation first_lost);
  void announce(Endpoint& endpoint, wire::PeerRange peers, wire::PeerReport report);

  Standings& standings_;
  AccessResponder& accesses_;
};

}  // namespace orrery::core
