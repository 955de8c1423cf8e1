#include "bench/harness/compute.hpp"

#include <algorithm>
#include <cmath>

#include "bench/harness/samples.hpp"
#include "bench/harness/usage.hpp"

namespace orrery::bench {

/// Each round needs the one before, and the volatile keeps the compiler from dropping any.
[[gnu::noinline]] void work(std::uint64_t rounds) {
  thread_local volatile double state = 0.4;
  double value = state;
  for (std::uint64_t round = 0; round < rounds; ++round) value = 3.9 * value * (1 - value);
  state = value;
}

double measure_work_rate(Duration span) {
  constexpr std::uint64_t rounds = 100'000;
  Samples rates;
  for (Duration spent{}; spent <= span;) {
    const Duration before = thread_cpu_time();
    work(rounds);
    const Duration taken = thread_cpu_time() - before;
    rates.add(rounds / in_milliseconds(taken));
    spent += taken;
  }
  return rates.median();
}

void Window::add(Duration piece) {
  ++pieces;
  in_pieces += piece;
  fastest_piece = std::min(fastest_piece, piece);
}

Duration Window::cpu_time(Duration not_running) const {
  if (pieces == 0) return {};
  // A lone piece can't vouch for itself: it may be the one that was interrupted.
  const Duration undisturbed = pieces > 1 ? pieces * fastest_piece : Duration{};
  return std::max(in_pieces - std::max(not_running, Duration{}), undisturbed);
}

Compute::Compute(double rounds_per_millisecond)
    : rounds_per_piece_(std::lround(rounds_per_millisecond / pieces_per_millisecond)),
      window_start_(Clock::now()),
      cpu_at_window_start_(thread_cpu_time()) {}

void Compute::run_piece() {
  const Instant start = Clock::now();
  work(rounds_per_piece_);
  window_.add(Clock::now() - start);
  if (window_.pieces == pieces_per_millisecond) close_window();
}

Duration Compute::cpu_time() {
  close_window();
  return total_;
}

void Compute::close_window() {
  // Reading the CPU clock can make the scheduler switch threads, so the wall clock comes first:
  // that pause then belongs to the next window by both clocks.
  const Instant now = Clock::now();
  const Duration cpu = thread_cpu_time();
  total_ += window_.cpu_time((now - window_start_) - (cpu - cpu_at_window_start_));
  window_ = {};
  window_start_ = now;
  cpu_at_window_start_ = cpu;
}

}  // namespace orrery::bench
