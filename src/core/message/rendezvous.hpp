// Carries out what a rank's matcher has decided about a send that waits for it.
//
// The matcher may decide before it has read of the sender's loss or leave. Its ticket, or the
// quarantine, then shows that the send is over, and only the receive is left to fail.
#pragma once

#include "core/brokers/pair_broker.hpp"
#include "core/message/collector.hpp"
#include "core/message/tickets.hpp"
#include "core/transfer/puller.hpp"

namespace orrery::core {

class Rendezvous : EnginePart {
 public:
  Rendezvous(const EnginePart& common, Tickets& tickets, Collector& collector, Puller& puller,
             PairBroker& pair_broker)
      : EnginePart(common),
        tickets_(tickets),
        collector_(collector),
        puller_(puller),
        pair_broker_(pair_broker) {}

  /// Each is false if the rank has broken the protocol.
  bool execute(Endpoint& endpoint, const wire::FetchCommand& command);
  bool execute(Endpoint& endpoint, const wire::CollectCommand& command);
  bool execute(Endpoint& endpoint, const wire::ReleaseCommand& command);
  /// False if the peer has.
  bool receive(Machine& machine, const wire::RecallFrame& frame);

 private:
  Cause obstacle_to(Endpoint& endpoint, const wire::FetchCommand& command, bool sender_waits);

  Tickets& tickets_;
  Collector& collector_;
  Puller& puller_;
  PairBroker& pair_broker_;
};

}  // namespace orrery::core
