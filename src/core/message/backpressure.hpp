// Holds a machine's envelopes back from a rank that has no room for them, and carries the searches
// by which that rank's matcher finds what its receives wait for.
//
//         an envelope goes back            room             the machine starts over
//   none ----------------------> refusing ------> invited --------------------------> admitting
//    ^                              ^------------------ an envelope goes back -----------+ |
//    +--------------------------------- the machine holds none back any more --------------+
//
// Until the machine starts over, all its envelopes go back, as they would be out of order.
#pragma once

#include "core/endpoint/engine_part.hpp"

namespace orrery::core {

class Backpressure : EnginePart {
 public:
  explicit Backpressure(const EnginePart& common) : EnginePart(common) {}

  static bool refuses(const Endpoint& endpoint, wire::MachineId machine) {
    if (endpoint.holds.empty()) return false;
    const auto found = endpoint.holds.find(machine);
    return found != endpoint.holds.end() && found->second.state != Hold::State::admitting;
  }
  static bool refuses_any(const Endpoint& endpoint);
  static bool has_uninvited(const Endpoint& endpoint);

  /// Answers with a NACK that shuts the sender's line. `is_new` says that the message goes back
  /// unseen, and has come for the first time. True if the machine was being admitted until now.
  bool refuse(Endpoint& endpoint, Machine& machine, const wire::NackFrame& nack, bool is_new);
  /// Lets each machine that is held start over.
  void invite_all(Endpoint& endpoint);
  /// The same for as many as that room will do for.
  void invite_in_turn(Endpoint& endpoint, std::uint64_t room);
  /// The machine has forgotten, or will forget, that it was held back or declined.
  void forget(Endpoint& endpoint, wire::MachineId machine);
  void forget_all(Endpoint& endpoint);
  /// A pick of that machine has been refused.
  void note_stray_pick(Endpoint& endpoint, wire::MachineId machine);

  /// False if the rank has broken the protocol.
  bool execute(Endpoint& endpoint, const wire::SearchCommand& command);
  /// False if the peer has.
  bool receive(Machine& machine, const wire::PassFrame& frame);

  /// Comes after the links have sent what they can.
  void flush();
  /// Lends the agent's clock to the matchers whose cancels wait for a search.
  void tick();

 private:
  void invite(const Endpoint& endpoint, wire::MachineId machine, Hold& hold);
  void tell(Endpoint& endpoint, wire::MachineId machine, wire::SearchEvent event) {
    endpoints_.notify(endpoint, wire::SearchNotice{.event = event, .machine = machine});
  }
  bool tend(wire::Slot slot, wire::MachineId machine);

  std::set<std::pair<wire::Slot, wire::MachineId>> listed_;  ///< The holds that `flush` looks at.
  std::uint32_t last_number_ = 0;
};

}  // namespace orrery::core
