// What becomes of an envelope that has come in a stream. The agent knows nothing of the receives,
// so it decides by the rank's credit alone, and leaves the matching to the rank.
//
//   envelope --> refused, if no receive may ever get it
//       |------> passed on, if it is in order and there is room. So is its payload, if that fits.
//       |------> passed on as a pick, if a search has asked for it. The matcher gives the verdict.
//       +------> held back at its sender
#pragma once

#include "core/endpoint/standings.hpp"
#include "core/message/tickets.hpp"

namespace orrery::core {

class Receiver : EnginePart {
 public:
  struct Parts {
    Tickets& tickets;
    Admission& admission;
    Backpressure& backpressure;
    Collector& collector;
    Standings& standings;
  };

  Receiver(const EnginePart& common, Parts parts) : EnginePart(common), parts_(parts) {}

  /// False if the peer has broken the protocol.
  bool receive(Machine& machine, const wire::EnvelopeFrame& frame, ByteView payload);
  bool execute(Endpoint& endpoint, const wire::VerdictCommand& command);

  /// The endpoint's matcher has closed these.
  void close_contexts(Endpoint& endpoint, const wire::ClosedContexts::Run& run);
  /// As wire::AccessMode::close_context says.
  void close_context_for_peer(Endpoint& endpoint, Context context, std::uint64_t value);
  /// The messages that are held back come again, to be refused.
  void stop_receiving(Endpoint& endpoint) { parts_.backpressure.invite_all(endpoint); }
  /// The endpoint's life has ended. Its senders end their sends when they hear of that.
  void abort(Endpoint& endpoint);
  void note_departure(Endpoint& endpoint) { parts_.admission.forget(endpoint); }

 private:
  wire::Arrival arrival_of(const Machine& machine, const wire::EnvelopeFrame& frame);
  void admit(Endpoint& endpoint, Machine& machine, const wire::EnvelopeFrame& frame,
             ByteView payload);
  void offer_pick(Endpoint& endpoint, Machine& machine, const wire::EnvelopeFrame& frame,
                  ByteView payload);
  void hold_back(Endpoint& endpoint, Machine& machine, const wire::NackFrame& nack, bool is_new);
  void pass_on(Endpoint& endpoint, Machine& machine, wire::Arrival& arrival, ByteView payload);

  Parts parts_;
};

}  // namespace orrery::core
