// What a matcher knows of each peer that may send to it.
//
//                    lost              returned             acknowledged
//   in good standing ----> lost, away ----------> lost, back ----------> in good standing
//                               ^--- lost again ---+
//
// While a peer is lost, nothing from it matches. The agent keeps the same states for sends, and
// hears of each acknowledgement a little later.
#pragma once

#include <map>
#include <vector>

#include "core/match/senders.hpp"

namespace orrery::core {

struct SourceLoss {
  struct SetAside {
    Message message;
    bool follows_return;  ///< If so, giving the peer up leaves it alone.
  };

  Cause cause{};
  std::uint32_t lost_serial = 0;  ///< 0 for the successor of a peer that left, which was no loss.
  std::uint32_t returned_serial = 0;  ///< 0 until it has.
  Incarnation returned_as;
  bool acknowledged = false;
  /// Whether it was this rank's own agent that was lost. All that has come since is from after it.
  bool before_attaching = false;
  std::vector<SetAside> set_aside;  ///< In the order of sending.
};

class Sources {
 public:
  struct Source {
    Incarnation incarnation;  ///< Of its latest message.
    Incarnation resumed_as;   ///< Of the last return that the application has acknowledged.
    bool left = false;
    bool lost = false;
  };

  Source& operator[](wire::PeerId peer) {
    if (peer.machine.value >= by_machine_.size()) by_machine_.resize(peer.machine.value + 1);
    std::vector<Source>& slots = by_machine_[peer.machine.value];
    if (peer.slot.value >= slots.size()) slots.resize(peer.slot.value + 1);
    return slots[peer.slot.value];
  }

  /// Null unless the peer is lost.
  SourceLoss* loss_of(wire::PeerId peer) {
    return !losses_.empty() && (*this)[peer].lost ? &losses_.at(peer) : nullptr;
  }
  std::map<wire::PeerId, SourceLoss>& losses() { return losses_; }
  [[nodiscard]] bool has_unacknowledged_losses() const { return unacknowledged_ > 0; }

  /// Why a receive that names the peer can't wait for it, if there is a reason.
  Cause obstacle(wire::PeerId peer) {
    if (const SourceLoss* loss = loss_of(peer))
      return loss->returned_serial != 0 ? Cause::peer_returned : loss->cause;
    return (*this)[peer].left ? Cause::peer_left : Cause::none;
  }

  /// The peer's loss, which is new and counts as acknowledged if it was in good standing.
  SourceLoss& quarantine(wire::PeerId peer, Cause cause) {
    (*this)[peer].lost = true;
    return losses_.try_emplace(peer, SourceLoss{.cause = cause, .acknowledged = true})
        .first->second;
  }
  void set_acknowledged(SourceLoss& loss, bool acknowledged) {
    if (std::exchange(loss.acknowledged, acknowledged) != acknowledged)
      unacknowledged_ += acknowledged ? -1 : 1;
  }
  /// The loss must have been acknowledged.
  void resume(wire::PeerId peer) {
    (*this)[peer].lost = false;
    (*this)[peer].resumed_as = losses_.at(peer).returned_as;
    losses_.erase(peer);
  }

 private:
  std::vector<std::vector<Source>> by_machine_;
  std::map<wire::PeerId, SourceLoss> losses_;
  std::ptrdiff_t unacknowledged_ = 0;
};

}  // namespace orrery::core
