// Fetches the start of large messages that no receive waits for yet, while a slow port is idle.
//
//            the port is idle, and the budget has room
//   offered ------------------------------------------> fetching <--> resting, after a refusal
//      +------------------+--------------------------------+
//                         +--> placed, at the match; or dropped, with its envelope or its link
//
// A head start is only a copy. The sender keeps its bytes, and the message's end is always fetched
// after the match. So it can be dropped at any time, and decides no outcome.
#pragma once

#include "core/membership/links.hpp"
#include "core/protocol/endpoints.hpp"

namespace orrery::core {

class HeadStarts {
 public:
  /// Further messages get none.
  static constexpr std::size_t message_limit = 64;

  HeadStarts(Environment& environment, Directory& directory, Links& links)
      : environment_(environment), directory_(directory), links_(links) {}

  /// The envelope has been kept, and its payload is with the sender.
  void offer(Endpoint& endpoint, const Envelope& envelope);
  /// Writes what has come to the start of `buffer`, and returns its length. `drop` must follow.
  std::uint64_t place(Endpoint& endpoint, const Envelope& envelope, wire::Extent buffer);
  void drop(const Endpoint& endpoint, const Envelope& envelope);
  void drop(const Machine& machine);
  /// Gives up as much as it takes for a payload to fit. False if that is not enough.
  bool make_room(Endpoint& endpoint, std::uint64_t length);

  [[nodiscard]] static bool is_own(wire::SliceId slice) { return slice >= first_slice; }
  /// False if the peer has broken the protocol.
  bool receive(Machine& machine, const wire::DataFrame& frame, ByteView payload);
  [[nodiscard]] bool empty() const { return messages_.empty(); }
  /// Only while the port is slow and has nothing else to carry.
  void fetch_more();

 private:
  static constexpr wire::SliceId first_slice{std::uint64_t{1} << 63};

  struct Message {
    Endpoint* endpoint;
    Machine* source;
    wire::Ticket ticket;
    std::uint64_t length;
    std::vector<PoolIndex> pieces;  ///< In the endpoint's PayloadStore, from the start on.
    std::uint64_t asked = 0;        ///< In pieces.
    Instant rests_until;

    [[nodiscard]] std::uint64_t unasked_bytes() const;
  };
  struct Question {
    wire::SliceId slice;
    Machine* source;
    wire::Ticket ticket;
    std::uint64_t piece;
  };

  std::vector<Message>::iterator find(wire::MachineId source, wire::Ticket ticket);
  [[nodiscard]] bool may_ask(const Message& message) const;
  void ask(Message& message);
  static void give_up_last_piece(Message& message);

  Environment& environment_;
  Directory& directory_;
  Links& links_;
  std::vector<Message> messages_;
  std::vector<Question> questions_;
  wire::SliceId next_slice_ = first_slice;
  ByteQueue gathered_;
};

}  // namespace orrery::core
