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
#pragma once

#include <deque>

#include "core/match/effort.hpp"
#include "core/membership/links.hpp"
#include "core/protocol/endpoints.hpp"

namespace orrery::core {

class Searcher {
 public:
  Searcher(Directory& directory, Links& links, Endpoints& endpoints)
      : directory_(directory), links_(links), endpoints_(endpoints) {}

  /// An envelope of that machine has gone back.
  void begin(Endpoint& endpoint, Machine& machine);
  /// For each receive that begins to wait.
  void look_for(Endpoint& endpoint, const PostedReceive& receive);
  /// For each receive that is cancelled while it waits.
  static void note_cancel(Endpoint& endpoint, Context context, const PostedReceive& receive);
  /// For each envelope, before anything else is done with it.
  static void note_arrival(Endpoint& endpoint, Context context, const Envelope& envelope);
  /// Whether the receive may take an envelope that has passed others of that machine.
  static bool covers(Endpoint& endpoint, wire::MachineId machine, const PostedReceive& receive);
  /// For an envelope that is not offered to any receive.
  void note_bypass(Endpoint& endpoint, Context context, const Envelope& envelope);
  /// The source is no longer estranged.
  void stop_shunning(Endpoint& endpoint, wire::PeerId source);
  /// What the machine has been told no longer holds.
  void look_again(Endpoint& endpoint, wire::MachineId machine);

  /// False if the peer has broken the protocol.
  bool receive(Machine& machine, const wire::PassFrame& frame);

  void begin_round() { effort_ = {}; }
  void flush();
  [[nodiscard]] bool waits_for_next_round() const { return effort_.is_spent(); }

 private:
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
