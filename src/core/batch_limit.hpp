// How long the core stays with one stream of frames or commands, before it serves the others.
#pragma once

#include <algorithm>

#include "core/host.hpp"

namespace orrery::core {

/// What an item costs depends on what is waiting, so counting items is no bound. The first few are
/// always admitted, so every batch gets somewhere, and a short one never looks at the clock.
class BatchLimit {
 public:
  static constexpr Duration length = 1ms;
  static constexpr std::size_t items_between_looks = 8;

  /// One that has no host is endless.
  BatchLimit() = default;
  explicit BatchLimit(Host& host) : host_(&host) {}

  bool admits() { return ++items_ % items_between_looks != 0 ? !over_ : admits_long_item(); }

  bool admits_long_item() {
    if (over_ || host_ == nullptr) return !over_;
    const Instant now = host_->work_clock();
    end_ = std::min(end_, now + length);
    over_ = now >= end_;
    return !over_;
  }

  /// Whether it has refused an item.
  [[nodiscard]] bool is_over() const { return over_; }

 private:
  Host* host_ = nullptr;
  Instant end_ = Instant::max();
  std::size_t items_ = 0;
  bool over_ = false;
};

}  // namespace orrery::core
