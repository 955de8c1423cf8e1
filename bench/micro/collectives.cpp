// Collectives of several lengths back to back, and a long allreduce beside compute.
#include <array>

#include "bench/harness/compute.hpp"
#include "bench/harness/samples.hpp"
#include "bench/micro/pair.hpp"
#include "bench/scenarios.hpp"

namespace orrery::bench {
namespace {

enum class Kind : std::uint8_t { barrier, allreduce, broadcast, alltoall };

struct Case {
  const char* name;
  Kind kind;
  std::size_t length = 0;  ///< Of the values, or of one block.
};

constexpr std::array cases{Case{"barrier", Kind::barrier},
                           Case{"allreduce_8b", Kind::allreduce, 8},
                           Case{"allreduce_32kb", Kind::allreduce, 32 * kibibyte},
                           Case{"allreduce_1mb", Kind::allreduce, mebibyte},
                           Case{"allreduce_64mb", Kind::allreduce, 64 * mebibyte},
                           Case{"broadcast_8b", Kind::broadcast, 8},
                           Case{"broadcast_1mb", Kind::broadcast, mebibyte},
                           Case{"broadcast_64mb", Kind::broadcast, 64 * mebibyte},
                           Case{"alltoall_8b", Kind::alltoall, 8},
                           Case{"alltoall_1kb", Kind::alltoall, kibibyte},
                           Case{"alltoall_64kb", Kind::alltoall, 64 * kibibyte}};
constexpr Case overlap{"overlap", Kind::allreduce, 64 * mebibyte};

/// Calls that are timed together. Each has buffers of its own, which are filled with new data
/// before the batch and checked after it.
class Batch {
 public:
  Batch(Run& run, const Case& chosen)
      : run_(run),
        kind_(chosen.kind),
        ranks_(run.layout.ranks()),
        block_(run.options.scaled(chosen.length / sizeof(double)) * sizeof(double)),
        length_(kind_ == Kind::alltoall ? 2 * block_ * ranks_ : block_),
        calls_(std::clamp<std::size_t>(8 * mebibyte / length_, 1, run.options.scaled(200))),
        bytes_(memory_.resize(calls_ * length_)) {}

  /// The slowest rank's mean for a call, in microseconds.
  double time(int step) {
    prepare(step);
    const Instant start = Clock::now();
    for (std::size_t call = 0; call < calls_; ++call) make(call);
    return finish(Clock::now() - start) / static_cast<double>(calls_);
  }

  void prepare(int step) {
    step_ = step;
    for (std::size_t call = 0; call < calls_; ++call) fill(call);
    run_.line_up();
  }

  /// No rank checks its results, and so keeps its core busy, while another is still being timed.
  double finish(Duration taken) {
    const double slowest = run_.backend.combined(in_microseconds(taken), Combine::maximum);
    for (std::size_t call = 0; call < calls_; ++call) check(call);
    return slowest;
  }

  [[nodiscard]] std::size_t calls() const { return calls_; }
  [[nodiscard]] std::span<double> values(std::size_t call) const {
    return {reinterpret_cast<double*>(buffer(call).data()), length_ / sizeof(double)};
  }

 private:
  [[nodiscard]] ByteSpan buffer(std::size_t call) const { return piece(bytes_, call, length_); }
  [[nodiscard]] int root(std::size_t call) const {
    return static_cast<int>((step_ + call) % ranks_);
  }
  /// Sums of these whole numbers are exact in any order.
  [[nodiscard]] double term(std::size_t call, std::size_t index) const {
    return static_cast<double>(index + 1000 * call + 1'000'003 * std::size_t(step_));
  }

  void fill(std::size_t call) {
    for (std::size_t index = 0; kind_ == Kind::allreduce && index < values(call).size(); ++index)
      values(call)[index] = term(call, index) * (run_.rank + 1);
    if (kind_ == Kind::broadcast && run_.rank == root(call))
      run_.pattern(step_, call).fill(buffer(call));
    for (int to = 0; kind_ == Kind::alltoall && to < ranks_; ++to)
      run_.pattern(step_, call, run_.rank, to).fill(piece(buffer(call), to, block_));
  }

  void make(std::size_t call) {
    Backend& backend = run_.backend;
    switch (kind_) {
      case Kind::barrier: return backend.barrier();
      case Kind::allreduce: return backend.allreduce(values(call), Combine::sum);
      case Kind::broadcast: return backend.broadcast(root(call), buffer(call));
      case Kind::alltoall:
        return backend.alltoall(buffer(call).first(length_ / 2), buffer(call).last(length_ / 2));
    }
  }

  void check(std::size_t call) {
    const double weight = ranks_ * (ranks_ + 1.0) / 2;
    bool is_right = true;
    for (std::size_t index = 0; kind_ == Kind::allreduce && index < values(call).size(); ++index)
      is_right &= values(call)[index] == term(call, index) * weight;
    if (!is_right) run_.backend.count_error("an allreduce is wrong");
    if (kind_ == Kind::broadcast)
      run_.verify(buffer(call), run_.pattern(step_, call), "a broadcast");
    for (int from = 0; kind_ == Kind::alltoall && from < ranks_; ++from) {
      run_.verify(piece(buffer(call), ranks_ + from, block_),
                  run_.pattern(step_, call, from, run_.rank), "a block");
    }
  }

  Run& run_;
  const Kind kind_;
  const int ranks_;
  const std::size_t block_;
  const std::size_t length_;  ///< Of all the buffers of one call.
  const std::size_t calls_;
  Buffer memory_ = run_.buffer();
  const ByteSpan bytes_;
  int step_ = 0;
};

/// As in the next function, the first step only warms up.
void measure(Run& run, const Case& chosen) {
  Batch batch(run, chosen);
  batch.time(0);
  Samples times;
  for (int step = 1; step <= run.options.steps && run.healthy(); ++step)
    times.add(batch.time(step));
  run.report.add(fmt::format("{}_us", chosen.name), times.median(),
                 fmt::format("{}, us", chosen.name));
}

void measure_overlap(Run& run) {
  Batch batch(run, overlap);
  const double rounds = run.calibrate() * run.options.compute_ms * run.options.scale;
  run.backend.reserve(batch.calls());
  Samples left;
  Samples whole;
  for (int step = 0; step <= run.options.steps / 3 + 1 && run.healthy(); ++step) {
    batch.prepare(step);
    const Instant start = Clock::now();
    for (Slot slot = 0; slot < batch.calls(); ++slot)
      run.backend.start_sum(slot, batch.values(slot));
    work(static_cast<std::uint64_t>(rounds));
    const Instant computed = Clock::now();
    run.backend.wait_all({0, batch.calls()});
    const Instant end = Clock::now();
    const double waited = run.backend.combined(in_microseconds(end - computed), Combine::maximum);
    const double taken = batch.finish(end - start);
    if (step == 0) continue;
    left.add(waited);
    whole.add(taken);
  }
  run.report.add("overlap_us", whole.median(), "allreduce_64mb and compute together, us");
  run.report.add("overlap_left_us", left.median(), "of that, after the compute, us");
}

}  // namespace

void collectives(Run& run) {
  const auto is_chosen = [&](const Case& each) {
    return run.options.only.empty() || run.options.only == each.name;
  };
  if (!is_chosen(overlap) && std::ranges::none_of(cases, is_chosen))
    run.backend.count_error(fmt::format("there is no case {}", run.options.only));
  for (const Case& each : cases) {
    if (is_chosen(each)) measure(run, each);
  }
  if (is_chosen(overlap)) measure_overlap(run);
}

}  // namespace orrery::bench
