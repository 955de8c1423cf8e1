// What the kernel knows about whether a TCP connection's data gets through.
#pragma once

#include "base/descriptor.hpp"
#include "base/time.hpp"

namespace orrery::os {

/// One connection's state. All is zero if the kernel doesn't say.
struct Flow {
  static Flow of(const Descriptor& socket);

  // Bytes in order, and one more for each segment, or for each that arrives out of order. So these
  // rise even while a gap is being repaired, which takes seconds on a slow link.
  std::uint64_t delivered = 0;
  std::uint64_t received = 0;
  bool has_undelivered = false;
  /// The other end has no room, and still answers TCP's questions about that.
  bool waits_for_room = false;
  /// The dial, or a packet that has had to be repeated, is unanswered.
  bool is_unheard = false;
  /// Bytes wait for a congestion window that losses keep small, while the path has no queue.
  bool is_cramped = false;
  std::uint32_t repeated_packets = 0;
  Duration acknowledged_ago{};
  std::uint32_t queue_us = 0;
  Duration round_trip{};
  std::uint64_t bytes_per_second = 0;  ///< Of the latest delivery that the kernel has timed.
};

/// Times for how long one connection has tried in vain to deliver a byte.
class StuckTimer {
 public:
  /// The result leaves out what it takes TCP to repair a loss behind a long queue.
  Duration sample(const Flow& flow, Duration elapsed);
  /// As of the last sample, with nothing left out.
  [[nodiscard]] Duration silent_for() const { return stuck_for_; }

 private:
  std::uint64_t delivered_ = 0;
  Duration stuck_for_{};
};

/// Has a connection ignore losses for as long as they come from no queue. Cubic and reno take each
/// for congestion, so one in 1,000 holds them to 200 Mbit/s over a round trip of 2 ms.
class LossWatch {
 public:
  /// For each tick in which the connection has had much to send.
  void sample(const Descriptor& socket, const Flow& flow);
  [[nodiscard]] bool is_lossy() const { return samples_left_ > 0; }

 private:
  std::uint32_t repeated_packets_ = 0;
  int samples_left_ = 0;
};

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

}  // namespace orrery::os
