// Tells an endpoint's matcher how to treat its peers, and which of their messages to drop.
//
// A standing is worked out afresh from the agent's own state each time that it is told. So it can
// be told at any time, and a second one does no harm.
#pragma once

#include "core/message/collector.hpp"

namespace orrery::core {

class Standings : EnginePart {
 public:
  enum class Occasion : std::uint8_t {
    change,
    before_event,
    acknowledgement,
    overtaken_acknowledgement
  };

  Standings(const EnginePart& common, Collector& collector)
      : EnginePart(common), collector_(collector) {}

  /// Comes before the matcher's first message, or when its process attaches.
  void brief(Endpoint& endpoint);
  /// Several peers must be one of `Endpoints::for_each_run`, here and below.
  void tell(Endpoint& endpoint, wire::PeerRange peers, Occasion occasion = Occasion::change);
  /// The same if the matcher has had to do with the peer. It asks about any other by itself.
  void update(Endpoint& endpoint, wire::PeerRange peers);
  /// The same for all that have left.
  void update_leavers(Endpoint& endpoint);
  /// The machine's name is free.
  void forget(Endpoint& endpoint, const Machine& machine);
  /// The matcher has no more use for the peer, and would ask again.
  void forget(Endpoint& endpoint, wire::PeerId peer);
  /// After a store has ended: passes on the reports and standings that no longer have to wait.
  void release_withheld(Endpoint& endpoint);

  void discard(Endpoint& endpoint, wire::PeerRange peers, wire::DiscardNotice notice);
  void orphan_messages(Endpoint& endpoint, wire::PeerId leaver);
  /// Closes the private contexts that hold messages which the peer sent before its loss.
  void break_collectives(Endpoint& endpoint, wire::PeerRange peers);
  /// The same for a leaver that now has a successor. That one knows nothing of those collectives,
  /// and its own would be matched in the wrong places.
  void break_collectives_of_leaver(Endpoint& endpoint, wire::PeerId leaver);

  /// Keeps the matcher from starting receives until the end of the round. All of the above do so.
  void begin_news(Endpoint& endpoint);
  void end_news(Endpoint& endpoint);
  void flush();

 private:
  template <typename Record>
  void send(Endpoint& endpoint, const Record& notice);
  wire::StandingNotice standing_of(Endpoint& endpoint, wire::PeerId peer);
  wire::InterruptionNotice interruption_by(wire::PeerRange peers, const Endpoint& witness);

  Collector& collector_;
  std::vector<wire::Slot> amid_news_;
};

}  // namespace orrery::core
