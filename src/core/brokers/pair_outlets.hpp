// The sender's half of a pair ring whose receiver has another engine of this agent. The PairBroker
// there has the ring and its budgets. This passes on what the sender asks for and what it is told,
// and says when none of its messages is left on the way through the engines.
//
// An outlet lasts while its pair has a ring or has asked for one. The loss of the link ends it.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "core/message/sender.hpp"
#include "wire/pair_protocol.hpp"

namespace orrery::core {

class PairOutlets : EnginePart {
 public:
  PairOutlets(const EnginePart& common, Sender& sender) : EnginePart(common), sender_(sender) {}

  /// Whether the endpoint may have a ring with that peer, as far as its own engine knows.
  bool may_pair(Endpoint& endpoint, wire::PeerId peer);
  /// Null unless that start is attached to this engine.
  Endpoint* attached(wire::Slot slot, Incarnation start);
  /// False if the request is refused at once.
  bool ask(Endpoint& sender, const wire::PairCommand& command);
  void wake(const Endpoint& sender, const wire::PairCommand& command) {
    to_wake_.insert({sender.id.slot, command.peer, command.ring});
  }
  /// For each SendCommand to an endpoint of another engine.
  void note_send(const Endpoint& sender, wire::PeerId receiver, wire::RingName name);
  void receive(const Machine& machine, const wire::PairFrame& frame);
  void note_link_lost(const Machine& machine);
  /// It comes before the links' own.
  void flush();
  void tick();

 private:
  struct Ends {
    wire::Slot sender;
    wire::PeerId receiver;
    wire::RingName ring;
    friend auto operator<=>(Ends, Ends) = default;
  };
  struct Outlet {
    Incarnation sender;
    std::uint64_t sends = 0;  ///< As the sender counts them.
    bool has_asked = false;
    bool has_ring = false;
  };

  void write(Ends ends, wire::PairFrame frame);

  Sender& sender_;
  absl::btree_map<Ends, Outlet> outlets_;
  absl::btree_set<Ends> to_admit_;
  absl::btree_set<Ends> to_wake_;
};

}  // namespace orrery::core
