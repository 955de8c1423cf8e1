// The stand-in for an application's compute, and the measuring of its CPU time.
#pragma once

#include <cstdint>

#include "base/time.hpp"

namespace orrery::bench {

/// Compute comes in pieces, between which a rank may call the library.
inline constexpr int pieces_per_millisecond = 20;

void work(std::uint64_t rounds);

/// How many rounds of work this thread does in a millisecond of CPU time, over about `span`.
double measure_work_rate(Duration span);

/// The CPU time of some pieces of equal work, from what is cheap to measure.
///
/// The CPU clock takes a system call, too much to pay around each piece, so pieces are timed by the
/// wall clock, and the CPU clock only says how long the thread did not run during a whole window.
/// Whether that fell in the pieces or between them is unknown. The estimate is the larger of two
/// lower bounds, so it never flatters a step ratio, and it is exact if the thread ran throughout.
struct Window {
  int pieces = 0;
  Duration in_pieces{};
  Duration fastest_piece = Duration::max();

  void add(Duration piece);
  [[nodiscard]] Duration cpu_time(Duration not_running) const;
};

/// Does a fixed amount of work per piece, however long that takes.
class Compute {
 public:
  explicit Compute(double rounds_per_millisecond);

  void run_piece();
  /// The CPU time of all the pieces so far, without whatever happened between them.
  Duration cpu_time();

 private:
  void close_window();

  std::uint64_t rounds_per_piece_;
  Window window_;
  Instant window_start_;
  Duration cpu_at_window_start_;
  Duration total_{};
};

}  // namespace orrery::bench
