// The buffer-only sends of a session that have yet to finish, and the flushes that wait for them.
#pragma once

#include "rank/session/flush_ledger.hpp"
#include "rank/session/request_table.hpp"

namespace orrery::rank {

/// It is used under the session's lock, except for `have_settled`.
class BufferedSends {
 public:
  /// Then `add` allocates nothing for those requests.
  void reserve(std::uint32_t requests) { senders_.resize(requests); }

  /// For a send of the calling thread.
  void add(RequestState& send, wire::PeerId peer) {
    send.owner = Owner::flush;
    send.mark = count_++;
    senders_[send.id.value] = {FlushLedger::this_thread(), peer.packed()};
    unfinished_.push_back(send);
  }
  void note_finished(RequestState& send) {
    if (send.cause != Cause::none) [[unlikely]] {
      Error loss = send.error();
      loss.operation = Operation::flush;
      const Sender& sender = senders_[send.id.value];
      flushes_.note_loss(send.mark, loss, sender.thread, sender.peer);
    }
    unfinished_.remove(send);
    const RequestState* oldest = unfinished_.front();
    settled_.store(oldest != nullptr ? oldest->mark : count_, std::memory_order_release);
  }

  /// The application has acknowledged that peer's return. Earlier sends to it may yet fail.
  void note_recovery(FlushLedger::Peer peer) {
    flushes_.note_recovery(peer);
    for (const RequestState* send = unfinished_.front(); send != nullptr; send = send->next) {
      if (senders_[send->id.value].peer == peer) senders_[send->id.value].peer.reset();
    }
  }

  /// The flush covers the sends so far.
  void begin(FlushLedger::Flush& flush) {
    flush.count = count_;
    flushes_.begin(flush);
  }
  /// Whether a send is unfinished of which the agent has yet to hear that a flush waits for it.
  bool take_news_for_agent() {
    return std::exchange(awaited_, count_) != count_ && unfinished_.front() != nullptr;
  }
  [[nodiscard]] bool have_settled(const FlushLedger::Flush& flush) const {
    return settled_.load(std::memory_order_acquire) >= flush.count;
  }
  void end(const FlushLedger::Flush& flush) { flushes_.end(flush); }
  void prepare_to_leave() { flushes_.prepare_to_leave(FlushLedger::this_thread()); }

 private:
  struct Sender {
    FlushLedger::Thread thread{};
    std::optional<FlushLedger::Peer> peer;
  };

  RequestList unfinished_;  ///< Oldest first.
  std::uint64_t count_ = 0;
  std::uint64_t awaited_ = 0;               ///< How many from the first a flush has waited for.
  std::atomic<std::uint64_t> settled_ = 0;  ///< How many from the first have finished.
  std::vector<Sender> senders_;             ///< By request.
  FlushLedger flushes_;
};

}  // namespace orrery::rank
