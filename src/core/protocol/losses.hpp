// What the loss and return of a peer mean for each endpoint here.
//
//                    lost                    returned               acknowledged
//   in good standing ----> estranged, away ----------> estranged, back ----------> in good standing
//                               ^------------- lost again ---+
//
// While a peer is estranged, nothing goes to it. The endpoint's matcher sets its messages aside, as
// the reports and directives from here tell it to (core/match/quarantine.hpp).
//
// A peer that leaves is not lost. If its slot gets a successor, the peer goes straight from good
// standing to "estranged, back".
#pragma once

#include "core/protocol/admission.hpp"
#include "core/protocol/outbox.hpp"
#include "core/protocol/puller.hpp"

namespace orrery::core {

class Losses {
 public:
  Losses(Environment& environment, Directory& directory, Endpoints& endpoints, Admission& admission,
         HeadStarts& head_starts, Outbox& outbox, Puller& puller);

  /// False if the peer has broken the protocol.
  bool receive(Machine& machine, const wire::MemberFrame& frame);
  /// An address has named an endpoint before any roster has.
  void presume(Machine& machine, wire::Slot slot, std::uint16_t generation);
  void lose(Machine& machine, Cause cause);
  /// The peer has stopped or died, and its agent is out of touch, so nothing waits for an answer.
  void forsake(wire::PeerId peer, Cause cause);
  /// Ends the operations that still await answers about the peer's dead incarnations. The
  /// connection must be down. Nothing needs fencing, since a successor refuses their frames.
  void forsake_predecessors(wire::PeerId peer);
  /// Drops what the machine sent past the last acknowledgement that it saw. It has failed those
  /// sends, so they must not take effect once the two sides resume.
  void fence(const Machine& machine, std::uint64_t acknowledged);
  /// The same for one endpoint that the machine has forsaken, which may have resumed by itself.
  void fence(Endpoint& endpoint, const Machine& machine, std::uint64_t acknowledged);

  /// Tells a newly attached endpoint of the losses and leaves from before it existed.
  void brief(Endpoint& endpoint);
  /// The endpoint was out of touch, so it has lost every peer, and itself as one. `reconcile` then
  /// reports those that are there.
  void estrange_from_all(Endpoint& endpoint, Cause cause);
  void reconcile(Endpoint& endpoint);

  void acknowledge(Endpoint& endpoint, const wire::AcknowledgeCommand& command);

 private:
  void lose(wire::PeerId peer, Cause cause);
  bool receive_earlier_leave(Machine& machine, wire::MemberFrame frame);
  void succeed_leaver(wire::PeerId peer, const Member& successor);
  void estrange(Endpoint& endpoint, std::span<const wire::PeerId> peers, Cause cause);
  void direct(Endpoint& endpoint, wire::Directive directive, wire::PeerId peer,
              Cause cause = Cause::none, std::uint64_t value = 0);
  void report_return(Endpoint& endpoint, wire::PeerId peer, Estrangement& estrangement);
  void announce(Endpoint& endpoint, wire::PeerReport report);

  Environment& environment_;
  Directory& directory_;
  Endpoints& endpoints_;
  Admission& admission_;
  HeadStarts& head_starts_;
  Outbox& outbox_;
  Puller& puller_;
};

}  // namespace orrery::core
