// The step of a code that waits for its messages: compute, six halos and two allreduces.
#include <array>

#include "bench/harness/compute.hpp"
#include "bench/micro/pair.hpp"
#include "bench/scenarios.hpp"

namespace orrery::bench {
namespace {

constexpr int axes = 3;
/// The two directions along an axis differ in their lowest bit.
constexpr int directions = 2 * axes;

/// A machine's ranks form a block, such as 2x2x2 or 4x2x2. Its upper faces touch the next machine,
/// and its lower faces the previous one.
int neighbour(Layout layout, int rank, int direction) {
  const int ranks = layout.ranks_per_machine;
  const int height = ranks % 4 == 0 ? 2 : 1;
  const int depth = ranks % 8 == 0 ? 2 : 1;
  const std::array<int, axes> sides{ranks / height / depth, height, depth};
  const int place = layout.place_of(rank);
  std::array<int, axes> at{place % sides[0], place / sides[0] % height, place / sides[0] / height};
  int machine = layout.machine_of(rank);
  const int axis = direction / 2;
  const int step = direction % 2 == 0 ? 1 : -1;
  at[axis] += step;
  if (at[axis] < 0 || at[axis] == sides[axis]) {
    at[axis] -= step * sides[axis];
    machine = (machine + step + layout.machines) % layout.machines;
  }
  return machine * ranks + at[0] + sides[0] * (at[1] + height * at[2]);
}

class Stencil {
 public:
  explicit Stencil(Run& run)
      : run_(run),
        length_(run.options.bytes),
        rounds_(run.calibrate() * run.options.compute_us / 1e3),
        outgoing_(outgoing_memory_.resize(directions * length_)),
        incoming_(incoming_memory_.resize(directions * length_)) {
    run.backend.reserve(slots);
    for (int side = 0; side < directions; ++side) {
      neighbours_[side] = neighbour(run.layout, run.rank, side);
    }
  }

  /// Takes a fifth as many steps to warm up, and then gives each step's time in microseconds.
  Samples measure(SendMode mode) {
    const int steps = run_.options.steps;
    Samples times;
    run_.line_up();
    Instant start = Clock::now();
    for (int step = -steps / 5; step < steps && take_step(mode); ++step) {
      const Instant end = Clock::now();
      if (step >= 0) times.add(in_microseconds(end - start));
      start = end;
    }
    run_.backend.flush();
    return times;
  }

 private:
  static constexpr std::size_t slots = std::size_t{2} * directions;

  /// Returns whether no rank has had an error.
  bool take_step(SendMode mode) {
    Backend& backend = run_.backend;
    ++step_;
    // The work differs between ranks and steps, by up to a tenth either way.
    const auto jitter = Random(run_.options.seed, run_.rank, step_).next() % 1000;
    work(static_cast<std::uint64_t>(rounds_ * (0.9 + static_cast<double>(jitter) / 5000)));

    for (int side = 0; side < directions; ++side) {
      backend.receive(side, neighbours_[side], side ^ 1, piece(incoming_, side, length_));
    }
    for (int side = 0; side < directions; ++side) {
      const ByteSpan halo = piece(outgoing_, side, length_);
      run_.pattern(step_, run_.rank, side).fill(halo);
      backend.send_as(mode, directions + side, neighbours_[side], side, halo);
    }
    backend.wait_all({0, slots});
    for (int side = 0; side < directions; ++side) {
      run_.verify(piece(incoming_, side, length_), run_.pattern(step_, neighbours_[side], side ^ 1),
                  "a halo");
    }

    const double ranks = run_.layout.ranks();
    const double sum = backend.combined(step_ * (run_.rank + 1.0), Combine::sum);
    if (sum != step_ * ranks * (ranks + 1) / 2) backend.count_error("an allreduce is wrong");
    return run_.healthy();
  }

  Run& run_;
  std::size_t length_;
  double rounds_;
  Buffer outgoing_memory_ = run_.buffer();
  Buffer incoming_memory_ = run_.buffer();
  ByteSpan outgoing_;
  ByteSpan incoming_;
  std::array<int, directions> neighbours_{};
  int step_ = 0;
};

}  // namespace

void stencil(Run& run) {
  Stencil stencil(run);
  for (const SendMode mode : {SendMode::buffered, SendMode::standard}) {
    const Samples times = stencil.measure(mode);
    add_figure(run, mode, "step_us_p50", times.median(), "step, p50, us");
    add_figure(run, mode, "step_us_p99", times.percentile(99), "step, p99, us");
  }
}

}  // namespace orrery::bench
