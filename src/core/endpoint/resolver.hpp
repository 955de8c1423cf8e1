// Turns an address into this agent's name for its endpoint, without waiting for any other machine.
//
// An address may be the first news of a later start of its machine. It may also be damaged, so only
// a fresh ping settles whether that start has the place. Meanwhile nothing that is meant for
// the endpoint may reach the start that is on record:
//
// - If the name is new, it is foretold. Its sends and accesses wait here, as for a first contact.
//   They go ahead when the start is met. If that takes too long, those who have the name lose it.
// - If the name is that of a known peer, whoever has given the address loses that peer at once.
#pragma once

#include <variant>

#include "core/endpoint/peer_failures.hpp"
#include "core/membership/detector.hpp"

namespace orrery::core {

class Resolver : EnginePart {
 public:
  /// An operation whose request has not begun.
  struct Held {
    Endpoint* endpoint;
    std::variant<wire::SendCommand, wire::AccessCommand> command;
    bool abandoned = false;  ///< It starts all the same, as a send must keep its place.
    bool cancelled = false;  ///< It is recalled once it has started.
  };

  Resolver(const EnginePart& common, Detector& detector, Standings& standings, PeerFailures& losses)
      : EnginePart(common), detector_(detector), standings_(standings), peer_failures_(losses) {}

  /// The request must have begun.
  void resolve(Endpoint& endpoint, const wire::ResolveCommand& command);
  void tick();

  [[nodiscard]] bool holds_operations(Endpoint& endpoint, wire::PeerId peer) {
    if (foretold_.empty()) return false;
    const Member* member = directory_.find(peer);
    return member != nullptr && member->foretold && endpoint.quarantine(peer) == nullptr;
  }
  /// False if the rank may not use that number for a request.
  bool hold(wire::PeerId peer, wire::RequestId request, const Held& operation);
  /// Ends the waits that are over, and returns their operations, in the order posted. This must
  /// follow each datagram, so that it comes before any frame of a start that has just been met.
  std::vector<Held> settle();

 private:
  struct Start {
    Machine* machine;
    wire::AgentId agent_id;
    Instant named_at;
  };
  struct Foretold {
    Machine* machine;
    wire::EndpointAddress address;
    std::optional<Instant> since;  ///< Nothing once the wait has been too long.
    std::vector<Held> held;        ///< No endpoint is dismissed before its requests have ended.
  };

  Machine* machine_at(const wire::EndpointAddress& address);
  void answer(Endpoint& endpoint, Machine& machine, const wire::ResolveCommand& command);
  void answer_ahead(Endpoint& endpoint, Machine& machine, const wire::ResolveCommand& command);
  void end_wait(wire::PeerId name, Foretold& foretold);
  void release(wire::PeerId name, Foretold& foretold, std::vector<Held>& released);
  void fail_for_departed(Foretold& foretold);

  Detector& detector_;
  Standings& standings_;
  PeerFailures& peer_failures_;
  std::map<Incarnation, Start> unmet_;
  std::map<wire::PeerId, Foretold> foretold_;  ///< By name.
  std::size_t ticks_ = 0;
};

}  // namespace orrery::core
