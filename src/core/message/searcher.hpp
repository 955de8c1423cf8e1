// Tells a machine that holds messages back what a rank's receives wait for, so that it picks
// theirs.
//
//          an envelope goes back            the line is over, and no hold has begun meanwhile
//   none ------------------------> series ----------------------------------------------------->
//   none
//                                  |    ^
//                                  +----+  every receive that waits is told again
//
// The sender is not told when a receive ends, so a new series begins once many may have. One also
// begins if a pick was not offered to the receive that it was for. That receive would take a later
// pick, so until the new series none is trusted.
//
// A receive that is cancelled before the machines have looked for it stays posted until they have,
// or a loop of short probes would never find what is held back. It keeps its place, so it needs no
// rule of its own for the order. One that is dropped does so as a probe, since nobody would see
// what it took.
#pragma once

#include <deque>

#include "core/endpoint/endpoints.hpp"
#include "core/link/links.hpp"
#include "core/match/effort.hpp"

namespace orrery::core {

class Searcher {
 public:
  Searcher(Directory& directory, Links& links, Endpoints& endpoints)
      : directory_(directory), links_(links), endpoints_(endpoints) {}

  /// An envelope of that machine has gone back.
  void begin(Endpoint& endpoint, Machine& machine);
  /// For each receive that begins to wait.
  void look_for(Endpoint& endpoint, const PostedReceive& receive);
  /// Ends a receive that waits, now or once the machines have looked for it.
  void cancel(Endpoint& endpoint, wire::RequestId request);
  /// The same for one that must take no message meanwhile.
  void drop(Endpoint& endpoint, wire::RequestId request);
  /// Comes before a message is matched that may have been sent after a cancel. A probe or claim is
  /// cancelled within its own call, so it may still have that message.
  void finish_cancels_before(Endpoint& endpoint, Context context, const Envelope& envelope);
  void finish_all_cancels(Endpoint& endpoint);
  /// Whether the receive may take an envelope that has passed others of that machine.
  static bool covers(Endpoint& endpoint, wire::MachineId machine, const PostedReceive& receive);
  /// For an envelope that is not offered to any receive.
  void note_bypass(Endpoint& endpoint, Context context, const Envelope& envelope);
  /// The source is no longer quarantined.
  void stop_shunning(Endpoint& endpoint, wire::PeerId source);
  /// What the machine has been told no longer holds.
  void look_again(Endpoint& endpoint, wire::MachineId machine);

  /// False if the peer has broken the protocol.
  bool receive(Machine& machine, const wire::PassFrame& frame);

  void begin_round() { effort_ = {}; }
  void flush();
  void tick(Endpoint& endpoint);
  [[nodiscard]] bool waits_for_next_round() const { return effort_.is_spent(); }

 private:
  void cancel_at_once(Endpoint& endpoint, wire::RequestId request);
  template <typename IsDue>
  void finish_cancels(Endpoint& endpoint, IsDue is_due);
  Endpoint* endpoint_in(wire::Slot slot);
  void begin_series(Endpoint& endpoint, wire::MachineId machine, Search& search);
  void list(Endpoint& endpoint, wire::MachineId machine);
  bool tell_some(Endpoint& endpoint, Machine& machine, Search& search);
  void tell_next(Endpoint& endpoint, Machine& machine, Search& search);

  Directory& directory_;
  Links& links_;
  Endpoints& endpoints_;
  std::deque<std::pair<wire::Slot, wire::MachineId>> behind_;
  Effort effort_;
};

}  // namespace orrery::core
