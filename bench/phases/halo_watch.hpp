#pragma once

#include "bench/harness/histogram.hpp"
#include "bench/harness/pattern.hpp"
#include "bench/larkspur/plan.hpp"
#include "bench/phases/common_clock.hpp"

namespace orrery::bench {

/// Times a sample of the halos, from the post of the send until the bytes are in the receiver's
/// buffer. It looks at the buffer itself, since a call would move a library that otherwise rests.
/// Halos whose receives are late, or from any source, are left out.
class HaloWatch {
 public:
  explicit HaloWatch(const Options& options);

  /// Untimed, before each step.
  void begin(int step);
  void expect(const Message& message, Slot slot, ByteView buffer, Pattern pattern);

  void note_send(const Message& message);
  /// Notes the halos that have come since the last look.
  void look();
  [[nodiscard]] bool expects_more() const { return !missing_.empty(); }
  /// Waits for each that is missing.
  void finish(Backend& backend);

  /// Collective and untimed: senders tell receivers their times, through a backend at rest.
  void settle(Backend& backend, const CommonClock& clock, Histogram& times) const;

 private:
  struct Sighting {
    int peer = 0;
    Instant at;
  };
  struct Missing {
    std::size_t index = 0;  ///< In `received_`.
    Slot slot = 0;
    ByteView tail;
    std::array<std::byte, 8> expected{};
  };

  [[nodiscard]] bool follows(const Message& message) const;

  std::size_t period_;
  int step_ = 0;
  std::vector<Sighting> sent_;
  std::vector<Sighting> received_;
  std::vector<Missing> missing_;
};

}  // namespace orrery::bench
