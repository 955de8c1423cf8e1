// Which reports may overtake a payload that the progress thread is still copying.
//
// Operations complete in no promised order, and peers are lost in none. What must stay in order is
// each peer's messages, then its loss, then the errors of that, then its return.
#pragma once

#include <set>

#include "wire/reports.hpp"

namespace orrery::rank {

/// It is shown the reports that follow that payload, in their order.
class Holdback {
 public:
  explicit Holdback(const wire::CompletionReport& placing)
      : buffer_{placing.address, placing.unplaced}, source_(placing.peer) {}

  /// The payload's receive is going to fail, so news of its source need not wait for it.
  void forget_source() { *this = Holdback(buffer_); }

  /// Whether the report must wait. If so, later ones may have to wait behind it.
  bool holds(const wire::CompletionReport& report);
  bool holds(const wire::PeerReport& report);

 private:
  explicit Holdback(wire::Extent buffer) : buffer_(buffer) {}
  void note(std::set<wire::PeerId>& peers, wire::PeerId peer);

  wire::Extent buffer_;
  wire::PeerId source_ = wire::any_peer;
  std::set<wire::PeerId> told_of_;    ///< News of these is held, so all else about them is too.
  std::set<wire::PeerId> unsettled_;  ///< A completion with these is held, so news of them is too.
  bool holds_matches_ = false;
  bool holds_all_ = false;
};

}  // namespace orrery::rank
