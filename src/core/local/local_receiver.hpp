// Reads the rings in which the other ranks of this machine send to this one.
//
//               a message comes through the agent, and the rank has room
//   granted --> shut <-----------------------------------------------> admitting
//                 +---------> sealed <---------+   the rank has no room
//
// A send has succeeded once it is in the ring. So the receiver always reads a ring to its end, and
// asks the sender to use the agent when it has kept enough. It seals the ring when the sender is
// lost, has left or has a larger one, and so every send has either been read or never will be.
#pragma once

#include "core/local/pair_link.hpp"
#include "core/match/matcher.hpp"

namespace orrery::core {

class LocalReceiver {
 public:
  LocalReceiver(Matcher& matcher, Inventory& inventory)
      : matcher_(matcher), inventory_(inventory) {}
  LocalReceiver(const LocalReceiver&) = delete;
  LocalReceiver& operator=(const LocalReceiver&) = delete;
  /// Seals the rings, and discards what they hold.
  ~LocalReceiver();

  /// The source's earlier ring must have been sealed.
  void open(const wire::PairReport& report, std::unique_ptr<PairLink> link);
  /// Hands the matcher what the ring still holds. Does nothing if there is no ring.
  void seal(wire::Slot source);
  void seal_all();

  /// Hands the matcher what has come, up to a ring's worth from each source.
  void poll() {
    for (std::size_t index = 0; index < rings_.size(); ++index) {
      if (rings_[index]->reader.ready()) read(*rings_[index]);
    }
  }

  /// A message of this machine has come through the agent, and the matcher is about to get it. This
  /// reads what its sender had put in the ring before, and gives the message its place after that.
  void make_way_for(Envelope& envelope);
  /// The matcher has that message, so its sender may use the ring again.
  void admit(wire::Slot source, std::uint32_t sequence);

  /// Null if the source has no ring.
  [[nodiscard]] PairLink* link_from(wire::Slot source) const {
    const Ring* ring = ring_from(source);
    return ring != nullptr ? ring->link.get() : nullptr;
  }

 private:
  struct Ring {
    wire::PeerId source;
    std::unique_ptr<PairLink> link;
    RingReader reader;
    /// While the ring is shut, an honest sender writes nothing past this position.
    std::uint64_t limit = 0;
  };
  struct Source {
    std::unique_ptr<Ring> ring;
    std::uint32_t capacity = 0;  ///< Of the largest ring that it has had.
  };

  [[nodiscard]] Ring* ring_from(wire::Slot source) const {
    return source.value < sources_.size() ? sources_[source.value].ring.get() : nullptr;
  }
  void read(Ring& ring);
  /// False if the record is malformed.
  bool take_record(const Ring& ring, ByteView record);
  static void shut(Ring& ring, std::uint64_t released);
  void remove(Ring& ring);

  Matcher& matcher_;
  Inventory& inventory_;
  std::vector<Source> sources_;  ///< By slot.
  std::vector<Ring*> rings_;
  /// A stored message of this machine gets the sum of these two as its ticket, which orders it
  /// among those that came the other way.
  std::uint64_t last_agent_ticket_ = 0;
  std::uint64_t records_read_ = 0;
};

}  // namespace orrery::core
