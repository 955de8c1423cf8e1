// A sender's hold on an offer that it has written into a pair ring.
//
// A synchronous or a long message may not simply lie in a ring, as it needs its receive. So the
// sender offers it, and stays in its post until the receiver has accepted, or for about as long as
// the agent would take. It then withdraws the offer, and nothing has happened. So no request ever
// depends on an offer, and a stop, a drop or a loss finds nothing to abort.
// journal/offers-in-rings.md has the reasons and the alternatives.
#pragma once

#include "core/bypass/pair_host.hpp"

namespace orrery::core {

/// It keeps the ring mapped, and needs no lock.
struct PairOffer {
  using Verdict = wire::OfferWord::Verdict;

  [[nodiscard]] Verdict verdict() const { return header().offers.verdict_on(end); }
  /// Withdraws it, unless the receiver has decided.
  [[nodiscard]] Verdict close() const { return header().offers.decide(end, Verdict::withdrawn); }
  /// For a pooled one that was accepted. A receiver that is stopped may still read those bytes,
  /// even if it counts as lost.
  [[nodiscard]] bool is_still_read() const {
    return header().pool_released.load(std::memory_order_acquire) < end && memory->peer_is_alive();
  }
  [[nodiscard]] wire::PairHeader& header() const {
    return *reinterpret_cast<wire::PairHeader*>(memory->start());
  }

  wire::PeerId peer;
  Incarnation incarnation;
  std::shared_ptr<PairMemory> memory;
  std::uint64_t end = 0;
  wire::RingName ring{};
};

}  // namespace orrery::core
