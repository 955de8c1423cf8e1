// What the loss and return of a peer mean for the messages that a matcher holds.
//
// A lost peer's messages are set aside. They match again, in order, once the application has
// acknowledged its return. Those whose sends have failed, or whose sender has a successor, are
// dropped before that.
//
// A peer that leaves is not lost. If its slot gets a successor, the leaver's messages stay
// receivable as orphans, and the successor's are set aside until it has been acknowledged.
#pragma once

#include <set>

#include "core/match/matcher.hpp"

namespace orrery::core {

class Quarantine {
 public:
  Quarantine(Matcher& matcher, Inventory& inventory)
      : matcher_(matcher), sources_(matcher.sources()), inventory_(inventory) {}

  /// `settle` must follow these two before the matcher is used again. A cut loses thousands of
  /// peers at once, and one pass over the queues then does for all of them.
  void lose(const wire::PeerReport& report);
  void lose_again(wire::PeerId peer, Cause cause);
  void settle() {
    if (!unsettled_.empty()) set_messages_aside();
  }

  /// Returns what the application is to be told.
  wire::PeerReport note_return(wire::PeerReport report);
  void acknowledge(const wire::AcknowledgeCommand& command);

  // Each of these carries out the wire::Directive of a like name.
  void supersede(wire::PeerId peer);
  void note_left(wire::PeerId peer);
  void replace_leaver(wire::PeerId peer, bool is_self);
  void fence_set_aside(wire::MachineId machine, wire::Ticket acknowledged);
  void fence_all(wire::MachineId machine, wire::Ticket acknowledged);

 private:
  void set_messages_aside();
  /// Sets aside what was claimed from lost peers, and returns those peers.
  std::set<wire::PeerId> void_claims();
  [[nodiscard]] bool is_fenced(const Envelope& envelope, wire::MachineId machine,
                               wire::Ticket acknowledged) const;
  /// For messages whose senders have given them up already, and so need not be told.
  template <typename Dropped>
  void discard_set_aside(SourceLoss& loss, Dropped dropped);

  Matcher& matcher_;
  Sources& sources_;
  Inventory& inventory_;
  std::vector<wire::PeerId> unsettled_;
};

}  // namespace orrery::core
