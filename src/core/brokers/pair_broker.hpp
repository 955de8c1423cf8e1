// Gives pairs of this machine's endpoints rings of their own, within the receiver's budgets. The
// agent never maps such a ring, nor sees its messages. It does four things for the two ends:
//
// - It tells the receiver when no message of the pair is left on its way through the agent, so that
//   the sender may use the ring again.
// - It passes on the sender's wake-up to a receiver that isn't looking.
// - It leaves the bytes of a long message to the two, if both are in the library. See
// RingTransfers.
// - It takes rings back when their share of the budgets is needed, or their sender is gone.
//
//   granted --> revoked --> closed by the receiver      A ring also ends with its receiver.
//    |  ^ |                    ^
//    +--+ +--------------------+
//   larger
//
// A ring belongs to its receiver's engine. If the sender has another, PairOutlets speaks for it.
#pragma once

#include <absl/container/btree_map.h>

#include "core/brokers/pair_outlets.hpp"
#include "core/message/admission.hpp"
#include "core/transfer/puller.hpp"
#include "wire/pair_protocol.hpp"

namespace orrery::core {

class PairBroker : EnginePart {
 public:
  /// Of all the rings to one endpoint.
  static constexpr std::uint64_t most_capacity = 2 * mebibyte;

  PairBroker(const EnginePart& common, Admission& admission, Sender& sender, Puller& puller)
      : EnginePart(common), admission_(admission), sender_(sender), puller_(puller) {}

  /// False if the command is malformed. `is_held` if operations with that peer have yet to start.
  bool execute(Endpoint& endpoint, const wire::PairCommand& command, bool is_held);
  /// For each SendCommand to an endpoint of this engine.
  void note_send(const Endpoint& sender, wire::Slot receiver);
  bool receive(const Machine& machine, const wire::PairFrame& frame);
  void note_link_lost(const Machine& machine);
  PairOutlets& outlets() { return outlets_; }
  /// For a fetch that is about to start. True if the two ranks have been told to copy it.
  bool begin_transfer(Endpoint& receiver, const wire::FetchCommand& fetch);
  void flush();
  void tick();

 private:
  struct Ends {
    wire::PeerId sender;
    wire::Slot receiver;
    friend auto operator<=>(Ends, Ends) = default;
  };
  struct Ring {
    Incarnation sender;
    SessionId receiver;
    std::uint64_t serial = 0;
    std::uint64_t capacity = 0;
    std::uint64_t sends = 0;     ///< As the sender counts them.
    std::uint64_t woken_at = 0;  ///< The number of the last wake-up among the receiver's notices.
    bool is_listed = false;      ///< In `to_admit_`.
    bool is_unused = false;      ///< Its sender has asked for another.
    bool is_revoked = false;
  };

  bool ask(Endpoint& sender, const wire::PairCommand& command);
  /// `sends` is the sender's count, if it has this engine.
  bool grant(Ends ends, Incarnation sender, std::uint64_t wanted, std::uint64_t sends);
  void admit(Ends ends, const Ring& ring, std::uint64_t sends);
  void wake(Ends ends);
  std::optional<wire::PairNotice> notice_of_push(Endpoint& sender, wire::PeerId receiver,
                                                 const wire::PairFrame& push);
  /// For a `push`, `halt` or `decline` from the other end's engine, which may be this one.
  void steer_transfer(wire::MachineId other, wire::PairFrame frame);
  void end_transfer(Endpoint& receiver, const wire::PairCommand& command);
  void close(Endpoint& receiver, const wire::PairCommand& command);
  [[nodiscard]] std::uint64_t capacity_limit() const {
    return std::min(most_capacity, admission_.share_for_rings());
  }
  [[nodiscard]] std::uint64_t first_capacity() const;
  /// The capacity that a ring of `present` may have from now on.
  std::uint64_t capacity_for(Endpoint& receiver, std::uint64_t present, std::uint64_t wanted);
  bool may_talk(wire::PeerId sender, Incarnation start, Endpoint& receiver);
  /// Null unless that start is attached to this engine.
  Endpoint* local_sender(wire::PeerId sender, Incarnation start);
  bool is_gone(wire::PeerId sender, Incarnation start);
  /// Null unless that session is still in the slot.
  Endpoint* endpoint_of(wire::Slot slot, SessionId session);
  /// Null unless the ring's receiver is still there.
  Ring* find(Ends ends);
  void tell(Endpoint& endpoint, wire::PeerId peer, wire::PairNotice notice);
  void tell_sender(Ends ends, Incarnation sender, const wire::PairNotice& notice);
  void pass_on(wire::MachineId engine, Ends ends, wire::PairFrame frame);

  Admission& admission_;
  Sender& sender_;
  Puller& puller_;
  absl::btree_map<Ends, Ring> rings_;
  std::vector<Ends> to_admit_;
  PairOutlets outlets_{*this, sender_};
  /// No two engines of an agent use the same.
  std::uint64_t last_serial_ = std::uint64_t{directory_.engines().index_of(directory_.self().id)}
                               << 48;
};

}  // namespace orrery::core
