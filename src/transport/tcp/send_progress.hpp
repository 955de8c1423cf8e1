// What the kernel knows about whether a TCP connection's data gets through.
#pragma once

#include "base/descriptor.hpp"

namespace orrery::transport {

/// Adds up the state of connections that carry the same kind of traffic to one machine.
class SendProgress {
 public:
  void add(const Descriptor& socket);

  /// True if none has ever delivered more than a small packet's worth, and one is repeating a
  /// large packet that the receiver has room for. A slow or lossy path doesn't stay like this.
  [[nodiscard]] bool large_packets_are_stuck() const;

 private:
  bool any_has_delivered_ = false;
  bool repeats_large_packet_ = false;
};

}  // namespace orrery::transport
