// Sends to one other rank of the same machine, through a ring of the pair's own where it can.
//
//              some messages have gone                granted
//   no ring ---------------------------> asked ------------------> open
//      ^ ^------------- refused ----------+ ^---- too small -------+ |
//      +----------------- the peer is lost, or has left -------------+
//
// A small payload goes into the ring, and its send succeeds at once. A larger one, or a synchronous
// send, is offered, and the receiver copies it. While the ring is full, sends wait here in order.
//
// Every other message goes through the agent, which has the budgets, the copy workers and the
// errors. That is also the abort path: a receiver that is dead, has sealed the ring or has no room
// is simply sent to that way. `wire::PairHeader::admitted` keeps the two ways in order.
#pragma once

#include "base/pool.hpp"
#include "core/insight/stamp.hpp"
#include "core/local/pair_link.hpp"
#include "core/match/rank_host.hpp"

namespace orrery::core {

/// The sends that wait for room in a rank's rings. The rank's limit on requests bounds them.
struct WaitingSends {
  struct Entry {
    wire::SendCommand command;
    Stamp since;
    PoolIndex next = no_index;
    bool abandoned = false;  ///< It only holds its place in the queue.
  };

  Pool<Entry> entries;
  std::vector<PoolIndex> by_request;  ///< `no_index` for a request that doesn't wait.
};

class PairSender {
 public:
  /// `first_ring_after` messages go through the agent before a ring is worth its set-up.
  PairSender(RankHost& host, WaitingSends& waiting, wire::PeerId peer,
             std::uint32_t first_ring_after);
  PairSender(const PairSender&) = delete;
  PairSender& operator=(const PairSender&) = delete;
  /// Withdraws the offers, and completes nothing.
  ~PairSender();

  void send(const wire::SendCommand& command) {
    if (!queue_.empty() || !try_to_send(command)) enqueue(command);
  }
  /// False unless the request is an offer of this pair's.
  bool abandon_offer(wire::RequestId request);

  /// Takes the agent's answer. `link` is null if there is no ring after all.
  void open(const wire::PairReport& report, std::unique_ptr<PairLink> link);
  /// Fails all that is unfinished, and gives up the ring.
  void abort(Cause cause);

  /// Whether `poll` may have anything to do.
  [[nodiscard]] bool busy() const { return !queue_.empty() || open_offers_ != 0; }
  /// Completes the offers that have an answer, and sends what there is now room for.
  void poll();
  /// Wakes a receiver that has yet to see an offer, because a thread here is waiting.
  void hurry();

 private:
  friend class SnapshotWriter;

  enum class State : std::uint8_t { no_ring, asked, open };

  /// False if the ring is full.
  bool try_to_send(const wire::SendCommand& command);
  [[nodiscard]] bool may_use_ring(const wire::SendCommand& command) const;
  [[nodiscard]] bool may_offer(const wire::SendCommand& command) const;
  bool try_to_write(const wire::SendCommand& command);
  bool try_to_offer(const wire::SendCommand& command);
  /// False if the ring is sealed.
  bool publish();
  bool try_to_grow();
  void send_through_agent(wire::SendCommand command);
  void ask_for_ring(bool larger);
  void drop_ring();

  void enqueue(const wire::SendCommand& command);
  WaitingSends::Entry dequeue();
  bool take_answer(std::size_t place);
  void end_offer(std::size_t place, Cause cause, std::uint64_t value = 0);
  [[nodiscard]] wire::CompletionReport success_of(const wire::SendCommand& command,
                                                  Protocol protocol) const;
  void fail(wire::RequestId request, Cause cause);

  struct OpenOffer {
    wire::CompletionReport report;
    std::uint64_t number = 0;
    Context context;
    Stamp since;
  };
  using OpenOffers = std::array<OpenOffer, wire::PairHeader::offer_limit>;

  RankHost& host_;
  WaitingSends& waiting_;
  const wire::PeerId peer_;

  State state_ = State::no_ring;
  bool sealed_ = false;
  std::uint32_t sequence_ = 0;  ///< Of the last message that went through the agent.
  std::uint32_t until_asking_;
  wire::PairReport terms_;
  std::unique_ptr<PairLink> link_;
  std::optional<RingWriter> writer_;
  PoolQueue queue_;

  std::uint32_t open_offers_ = 0;  ///< A bit for each place in the header.
  std::uint64_t offer_count_ = 0;
  std::uint32_t polls_since_offer_ = 0;
  std::unique_ptr<OpenOffers> offers_;
};

}  // namespace orrery::core
