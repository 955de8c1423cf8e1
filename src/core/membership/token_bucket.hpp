// A token bucket that is refilled once a tick.
#pragma once

#include <algorithm>
#include <cstddef>

namespace orrery::core {

class TokenBucket {
 public:
  explicit TokenBucket(std::size_t tokens) : tokens_(tokens) {}

  /// Tokens that go unused add up to `burst`, or to one refill if that is more.
  void refill(std::size_t tokens, std::size_t burst) {
    tokens_ = std::min(tokens_ + tokens, std::max(tokens, burst));
  }
  /// False if there is none left.
  bool take() {
    if (tokens_ == 0) return false;
    --tokens_;
    return true;
  }

 private:
  std::size_t tokens_;
};

}  // namespace orrery::core
