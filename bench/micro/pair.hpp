// The small benchmarks run between rank 0, which keeps the time, and the last rank. Any others only
// join in the collectives, so the layout decides whether the traffic crosses machines.
#pragma once

#include "bench/harness/run.hpp"
#include "bench/harness/samples.hpp"
#include "bench/harness/usage.hpp"

namespace orrery::bench {

struct Pair {
  explicit Pair(const Run& run) : Pair(run, run.layout.ranks() - 1) {}
  Pair(const Run& run, int other)
      : first(run.rank == 0), second(run.rank == other), partner(first ? other : 0) {}

  [[nodiscard]] bool member() const { return first || second; }

  bool first;
  bool second;
  int partner;
};

/// The `index`-th of the equal pieces of a buffer.
inline ByteSpan piece(ByteSpan bytes, std::size_t index, std::size_t length) {
  return bytes.subspan(index * length, length);
}

inline double in_gigabytes(std::uint64_t bytes) {
  return static_cast<double>(bytes) / 1e9;
}

/// Adds a figure that is measured in both modes of sending.
inline void add_figure(Run& run, SendMode mode, const std::string& key, double value,
                       const std::string& label) {
  const bool buffered = mode == SendMode::buffered;
  run.report.add(buffered ? "buffered_" + key : key, value,
                 buffered ? "buffered: " + label : label);
}

/// Runs `step(number)`, which returns a figure, once to warm up and then for each timed step.
template <typename Step>
Samples repeat(Run& run, Step step) {
  step(0);
  Samples samples;
  for (int number = 1; number <= run.options.steps && run.healthy(); ++number) {
    samples.add(step(number));
  }
  return samples;
}

}  // namespace orrery::bench
