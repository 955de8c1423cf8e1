#pragma once

#include "bench/backend/backend.hpp"
#include "bench/harness/histogram.hpp"
#include "bench/harness/samples.hpp"
#include "bench/phases/rank_step.hpp"

namespace orrery::bench {

/// Times each read, from its post until the rank sees that it has finished.
class ReadWatch {
 public:
  explicit ReadWatch(std::size_t chains) : posted_(chains) {}

  void note_post(Slot chain) { posted_[chain] = Clock::now(); }
  /// Reads that the first look after a silence finds were done at some unknown time within it.
  void note_silence() { after_silence_ = true; }
  void note_end(Slot chain, int owner) {
    if (after_silence_) return;
    const double taken = in_milliseconds(Clock::now() - posted_[chain]);
    times.add(taken);
    if (taken > longest.waited_ms) longest = {taken, owner};
  }
  void end_look() { after_silence_ = false; }

  Histogram times;
  Awaited longest;

 private:
  std::vector<Instant> posted_;
  bool after_silence_ = false;
};

}  // namespace orrery::bench
