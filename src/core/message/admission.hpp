// The receiver's say over messages that no receive is waiting for. There are two budgets, and
// neither needs credit or a handshake until it runs out:
//
//   payloads:   kept --budget full--> declined --half free--> invited, and kept again
//   envelopes:  kept --cap reached--> held --room--> invited, and kept again
//
// The stream is always read to its end. What is not kept is still with its sender, and the
// Searcher finds it there for any receive that waits.
#pragma once

#include "core/endpoint/endpoints.hpp"
#include "core/link/links.hpp"
#include "core/message/searcher.hpp"

namespace orrery::core {

class Admission {
 public:
  Admission(Environment& environment, Directory& directory, Links& links, Endpoints& endpoints,
            Searcher& searcher);

  /// Whether an earlier message of that machine is still with its sender. This one then can't be
  /// kept for a later receive, which would get it out of order.
  static bool is_out_of_order(const Endpoint& endpoint, const Machine& machine,
                              const wire::EnvelopeFrame& frame) {
    return frame.overtakes != 0 || (!endpoint.held.empty() && endpoint.held.contains(machine.id));
  }
  /// Whether the receive, as the oldest that accepts the envelope, wants none that it has passed.
  static bool may_take(Endpoint& endpoint, const Machine& machine, const PostedReceive& receive,
                       bool overtakes);
  [[nodiscard]] bool has_room(const Endpoint& endpoint) const { return room_for(endpoint) > 0; }
  /// Leaves the envelope just read with its sender.
  void send_back(Endpoint& endpoint, Machine& machine, bool overtakes);

  /// Counts the envelope, and stores the payload or leaves it with the sender. Only one that a
  /// claim takes may be kept without room.
  void keep(Endpoint& endpoint, Machine& machine, Envelope& envelope, bool synchronous,
            ByteView payload);
  /// Leaves the payload just read with its sender, to be fetched for the receive that it has met.
  void defer(Machine& machine, Envelope& envelope);
  /// Frees what `keep` took.
  void release(Endpoint& endpoint, const Envelope& envelope);
  /// Releases a message that will never be received, and tells a sender that still waits.
  void drop(Endpoint& endpoint, const Envelope& envelope, Cause cause, std::uint64_t value = 0);
  /// Unties a kept message from its sender, which has left and is about to get a successor.
  void orphan(Envelope& envelope);
  [[nodiscard]] bool sender_has_left(const Envelope& envelope) const {
    return envelope.orphaned || directory_.find(envelope.source)->state == wire::MemberState::left;
  }

  /// Lets each machine that is held start over.
  void invite_envelopes(Endpoint& endpoint);
  /// At each tick. The same for as many as will fit, in turn. Other ranks may have made the room.
  void offer_room(Endpoint& endpoint);
  /// The source's envelopes could not match so far, so none may overtake those that went back.
  void note_resumption(Endpoint& endpoint, wire::PeerId source);
  /// The same if receives have come to name an endpoint of that machine, or have been blocked.
  void search_again(Endpoint& endpoint, wire::MachineId machine);
  /// An envelope has gone back though a blocked receive waits for it. Until `search_again`, no
  /// later one of that machine may be taken.
  void suspend_search(Endpoint& endpoint, wire::MachineId machine);

 private:
  void invite(const Endpoint& endpoint, wire::MachineId machine, Backpressure& hold);
  void count(Endpoint& endpoint);
  void uncount(Endpoint& endpoint);
  std::uint64_t& in_reserves_of_its_kind(const Endpoint& endpoint);
  void send(const Endpoint& endpoint, wire::MachineId machine, wire::Resume resume);
  [[nodiscard]] bool has_ample_room(const Endpoint& endpoint) const {
    return room_for(endpoint) > endpoint.envelopes / 8;
  }
  [[nodiscard]] std::uint64_t room_for(const Endpoint& endpoint) const;
  void pronounce(Machine& machine, wire::Nack nack);

  Environment& environment_;
  Directory& directory_;
  Links& links_;
  Endpoints& endpoints_;
  Searcher& searcher_;
  std::uint64_t reserve_;  ///< Envelopes that each rank may have, whatever the others do.
  std::uint64_t in_ranks_reserves_ = 0;
  std::uint64_t in_other_reserves_ = 0;
};

}  // namespace orrery::core
