// What the lower parts of the engine tell the DirectBroker, which itself uses most of them.
#pragma once

#include "core/endpoint/endpoint.hpp"

namespace orrery::core {

class DirectObserver {
 public:
  /// The send of a repeated message is about to succeed.
  virtual void note_success(wire::MachineId machine, wire::DirectNumber number) = 0;
  /// The endpoint's sends to the peers are about to fail, without the word of their agent.
  virtual void note_loss(Endpoint& endpoint, wire::PeerRange peers, Cause cause) = 0;
  /// Whether it has a connection, in any state, to one of the peers.
  virtual bool connects(Endpoint& endpoint, wire::PeerRange peers) = 0;
  // These two come before any other machine is told.
  virtual void note_stop(Endpoint& endpoint) = 0;
  virtual void note_departure(Endpoint& endpoint) = 0;
  /// Whether the peer's return must wait for a fence. `Quarantines::reconcile` then follows that.
  virtual bool defers_return(Endpoint& endpoint, wire::PeerId peer) = 0;

 protected:
  ~DirectObserver() = default;
};

}  // namespace orrery::core
