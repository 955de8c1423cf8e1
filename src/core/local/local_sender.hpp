// All of one rank's sends to the other ranks of its machine.
#pragma once

#include "core/local/pair_sender.hpp"

namespace orrery::core {

class LocalSender {
 public:
  LocalSender(RankHost& host, std::uint32_t first_ring_after)
      : host_(host), first_ring_after_(first_ring_after) {}

  void send(const wire::SendCommand& command) {
    PairSender& pair = pair_to(command.peer);
    const bool was_busy = pair.busy();
    pair.send(command);
    if (!was_busy && pair.busy() && std::ranges::find(busy_, &pair) == busy_.end())
      busy_.push_back(&pair);
  }

  /// False unless the send was still with this rank.
  bool abandon(wire::RequestId request) {
    std::vector<PoolIndex>& indexes = waiting_.by_request;
    if (request.value >= indexes.size() || indexes[request.value] == no_index) {
      return std::ranges::any_of(busy_,
                                 [&](PairSender* pair) { return pair->abandon_offer(request); });
    }
    WaitingSends::Entry& entry = waiting_.entries[std::exchange(indexes[request.value], no_index)];
    entry.abandoned = true;
    host_.complete({.cause = Cause::cancelled, .request = request, .peer = entry.command.peer});
    return true;
  }

  void open(const wire::PairReport& report, std::unique_ptr<PairLink> link) {
    pair_to(report.peer).open(report, std::move(link));
  }
  void abort(wire::Slot peer, Cause cause) {
    if (peer.value < pairs_.size() && pairs_[peer.value]) pairs_[peer.value]->abort(cause);
  }
  void abort_all(Cause cause) {
    for (wire::Slot slot; slot.value < pairs_.size(); ++slot.value) abort(slot, cause);
  }

  [[nodiscard]] bool busy() const { return !busy_.empty(); }
  void poll() {
    std::erase_if(busy_, [](PairSender* pair) {
      pair->poll();
      return !pair->busy();
    });
  }
  void hurry() {
    for (PairSender* pair : busy_) pair->hurry();
  }

 private:
  friend class SnapshotWriter;

  PairSender& pair_to(const wire::PeerId& peer) {
    if (peer.slot.value >= pairs_.size()) pairs_.resize(peer.slot.value + 1);
    std::unique_ptr<PairSender>& pair = pairs_[peer.slot.value];
    if (!pair) pair = std::make_unique<PairSender>(host_, waiting_, peer, first_ring_after_);
    return *pair;
  }

  RankHost& host_;
  const std::uint32_t first_ring_after_;
  WaitingSends waiting_;
  std::vector<std::unique_ptr<PairSender>> pairs_;  ///< By slot.
  std::vector<PairSender*> busy_;
};

}  // namespace orrery::core
