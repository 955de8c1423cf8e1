// Decides whether a buffer-only send fits into its rank's budget.
#pragma once

#include <algorithm>
#include <unordered_map>

#include "wire/identity.hpp"

namespace orrery::rank {

/// Copies for a peer that has died stay until the loss is detected, which takes seconds. So that
/// they don't block sends to live peers meanwhile, only seven eighths of the budget are first come,
/// first served. Past that, a peer may hold what would be left free, divided by the number of peers
/// that hold anything. The peers that filled the budget are then refused, and the others are not.
/// Dead peers that take their shares one after another still leave 2 / (n + 1) of the last eighth.
/// When nothing is held, one message may take up to the whole budget, as it could never go
/// otherwise. The other peers then keep their shares, as far as the budget still reaches.
class CopyBudget {
 public:
  explicit CopyBudget(std::uint64_t bytes) : bytes_(bytes), common_bytes_(bytes - bytes / 8) {}

  [[nodiscard]] bool could_ever_admit(std::size_t length) const {
    return charge_for(length) <= bytes_;
  }
  [[nodiscard]] bool admits(wire::PeerId peer, std::size_t length) const {
    if (!could_ever_admit(length)) return false;
    const std::uint64_t used = used_bytes_ + charge_for(length);
    if (used <= common_bytes_ || used_bytes_ == 0) return true;
    const auto found = held_bytes_.find(peer.packed());
    const std::uint64_t held = found != held_bytes_.end() ? found->second : 0;
    const std::uint64_t holders = holders_ + (held == 0 ? 1 : 0);
    return used <= bytes_ && held + charge_for(length) <= (bytes_ - used + excess_bytes_) / holders;
  }

  /// Allocates only the first time that it is given a peer.
  void take(wire::PeerId peer, std::size_t length) {
    std::uint64_t& held = held_bytes_[peer.packed()];
    if (held == 0) ++holders_;
    excess_bytes_ += excess_of(length);
    held += charge_for(length);
    used_bytes_ += charge_for(length);
  }
  void give_back(wire::PeerId peer, std::size_t length) {
    std::uint64_t& held = held_bytes_[peer.packed()];
    held -= charge_for(length);
    used_bytes_ -= charge_for(length);
    excess_bytes_ -= excess_of(length);
    if (held == 0) --holders_;
  }

 private:
  /// Even an empty message takes the smallest block, and a request. Charging for that keeps short
  /// messages to a dead peer from using up the endpoint's requests within the default budget.
  static std::uint64_t charge_for(std::size_t length) {
    return std::max<std::uint64_t>(length, 64);
  }

  [[nodiscard]] std::uint64_t excess_of(std::size_t length) const {
    return charge_for(length) - std::min(charge_for(length), common_bytes_);
  }

  std::uint64_t bytes_;
  std::uint64_t common_bytes_;
  std::uint64_t used_bytes_ = 0;
  std::uint64_t excess_bytes_ = 0;  ///< What one long message holds of the last eighth.
  std::uint64_t holders_ = 0;       ///< Peers that hold anything.
  std::unordered_map<std::uint32_t, std::uint64_t> held_bytes_;  ///< By peer.
};

}  // namespace orrery::rank
