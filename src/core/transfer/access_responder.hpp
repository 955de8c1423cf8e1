// The target's side of one-sided operations, which needs no help from the target's rank.
//
//                 small                          copied
//   checked --+---------> in the copy queue ---------------> answered
//             |                +-- cancelled: its origin, its target or its region has gone
//             +-- a large write --> Puller
//
// An origin keeps few accesses unanswered at one target, which bounds what waits here.
#pragma once

#include "core/message/receiver.hpp"
#include "core/transfer/puller.hpp"

namespace orrery::core {

class AccessResponder final : EnginePart, CopyClient {
 public:
  /// Of one origin's accesses that wait for one target. Its windows keep it far below this, so
  /// passing it breaks the protocol.
  static constexpr std::uint64_t waiting_bytes_limit = 16 * mebibyte;

  AccessResponder(const EnginePart& common, Regions& regions, Puller& puller, Receiver& receiver)
      : EnginePart(common), regions_(regions), puller_(puller), receiver_(receiver) {}

  /// False if the peer has broken the protocol.
  bool receive(Machine& machine, const wire::AccessFrame& frame, ByteView payload);

  /// Comes before the target is told that the origin is lost or has left. From then on, none of the
  /// origin's accesses so far stores anything, unless `Endpoint::has_late_store` says so.
  void end_accesses(wire::PeerRange origins, Endpoint& target, Cause cause);
  /// The same for all that wait for an endpoint that has stopped, died or left.
  void abort(Endpoint& target, Cause cause);
  /// The same for all that wait for a region that is being withdrawn.
  void note_withdrawal(Endpoint& target, Key key);
  /// The link to this machine is lost, so none of its accesses gets an answer.
  void abort(const Machine& machine);

  /// After a batch with atomics, and at each tick: queues the atomics again whose words were busy.
  void retry_busy();

 private:
  /// An access whose copy has yet to end. It holds its region.
  struct Pending {
    Machine* machine = nullptr;  ///< Null once the link has been lost.
    Endpoint* target = nullptr;
    wire::PeerId origin;
    wire::SequenceNumber sequence;
    Key key;
    Atomic atomic;
    /// Its answer if its copy is cancelled. One that had begun ends with it if its word was busy.
    Cause refusal = Cause::none;
  };

  /// The cause, if nothing else will answer.
  std::optional<Cause> perform(Machine& machine, const wire::AccessFrame& frame, ByteView payload);
  tl::expected<wire::Extent, Cause> locate(const Machine& machine, Endpoint& owner,
                                           const wire::AccessFrame& frame);
  std::optional<Cause> touch_context(Machine& machine, Endpoint& owner,
                                     const wire::AccessFrame& frame);
  void start_large_write(Machine& machine, Endpoint& owner, wire::Extent memory,
                         const wire::AccessFrame& frame);
  void queue_copy(Machine& machine, Endpoint& owner, wire::Extent memory,
                  const wire::AccessFrame& frame, ByteView payload);
  void copied(Endpoint& endpoint, PoolIndex token, const Copy& copy) override;
  void cancel(Endpoint& target, CopyQueue::Chosen chosen, Cause cause);
  void refuse(Endpoint& target, std::vector<PoolIndex> cancelled, CopyQueue::Chosen chosen,
              Cause cause);
  void answer(PoolIndex token, Cause cause, std::uint64_t value = 0, ByteView bytes = {});

  Regions& regions_;
  Puller& puller_;
  Receiver& receiver_;
  Pool<Pending> pending_;
  std::vector<PoolIndex> busy_;  ///< Atomics that wait for another endpoint's batch to end.
};

}  // namespace orrery::core
