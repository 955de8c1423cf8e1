// The start of a frame that one connection after another has failed to bring whole.
//
// A new connection usually repeats a frame from its first byte, which lets its sender void it after
// a stop. But where damage or resets end every connection early, a long frame would never arrive.
// So from the third try on, what has come is kept, and the next hello asks only for the rest.
// A sender that has frames to void says so in its hello, and then both ends go back to the start.
#pragma once

#include <utility>

#include "base/byte_queue.hpp"

namespace orrery::core {

class UnfinishedFrame {
 public:
  /// That connection has brought only `start` of the frame at `position`. True if it is kept here.
  bool offer(std::uint64_t position, std::uint32_t connection, ByteView start) {
    if (std::exchange(position_, position) != position) tries_ = 0;
    if (std::exchange(connection_, connection) != connection || tries_ == 0) ++tries_;
    if (tries_ <= whole_tries) return false;
    kept_.append(start);
    return true;
  }

  [[nodiscard]] std::size_t size() const { return kept_.size(); }
  [[nodiscard]] std::uint32_t kept_since() const { return connection_; }
  ByteQueue take() { return std::exchange(kept_, {}); }
  void put_back(ByteQueue longer_start) { kept_ = std::move(longer_start); }

 private:
  static constexpr int whole_tries = 2;

  ByteQueue kept_;
  std::uint64_t position_ = 0;
  std::uint32_t connection_ = 0;
  int tries_ = 0;
};

}  // namespace orrery::core
