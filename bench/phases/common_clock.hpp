#pragma once

#include "bench/backend/backend.hpp"
#include "bench/harness/samples.hpp"

namespace orrery::bench {

// As `bytes_of`, for figures that have floating-point numbers in them.
ByteView view_of(const auto& figures) {
  return std::as_bytes(std::span{&figures, 1});
}
ByteSpan space_of(auto& figures) {
  return std::as_writable_bytes(std::span{&figures, 1});
}

/// Machine 0's clock, as any rank can read it. The machines form a tree, in which each asks its
/// parent for the time and believes the quickest answer. Clocks drift, so an instant is converted
/// between the match before it and the match after it.
class CommonClock {
 public:
  /// So many machines ask one, which makes three levels of 500.
  static constexpr int fan_out = 8;

  /// Collective, as `match` is. It uses the first slot of a backend that has nothing in flight.
  explicit CommonClock(Backend& backend);
  void match();

  [[nodiscard]] double milliseconds(Instant instant) const;
  /// The most by which the last match can be wrong.
  [[nodiscard]] double error_ms() const { return latest_.error_ms; }
  /// The quickest to the parent machine, in the last match. Zero on machine 0.
  [[nodiscard]] double round_trip_ms() const { return latest_.round_trip_ms; }

 private:
  struct Match {
    double local_ms = 0;
    double offset_ms = 0;
    double error_ms = 0;
    double round_trip_ms = 0;
  };

  Match ask(int parent);
  void answer(int child);
  void send(int to, ByteView bytes);
  void receive(int from, ByteSpan bytes);

  Backend& backend_;
  Match earlier_;
  Match latest_;
};

}  // namespace orrery::bench
