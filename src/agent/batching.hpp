// Interrupt moderation for a control thread that shares its cores with computing ranks.
//
// A wake-up costs a rank tens of microseconds, and a small operation costs it one or two. So under
// load the thread works on a timer, and serves all that has gathered in one round. The load is the
// number of operations that a round finds. A chain of dependent requests never raises that, however
// fast it runs, and so is always served at once.
#pragma once

#include <algorithm>

#include "base/time.hpp"

namespace orrery::agent {

class Batching {
 public:
  /// On a large machine more ranks share the cost of a round, so the periods are half as long.
  explicit Batching(bool is_large_machine = false) : divisor_(is_large_machine ? 2 : 1) {}

  /// Takes the number of operations that were found since the thread last slept.
  void note_round(std::size_t operations) {
    const auto counted = static_cast<double>(std::min(operations, most_counted));
    load_ += (counted - load_) * weight_of_round;
  }

  /// The time between two rounds. Zero means that the thread should wake for each arrival.
  [[nodiscard]] Duration period() const {
    if (load_ < least_load) return {};
    return std::min(std::chrono::duration_cast<Duration>(load_ * period_per_operation),
                    longest_period) /
           divisor_;
  }

 private:
  static constexpr double least_load = 4;
  /// A light load is a few long chains of requests, each of which a long period would slow.
  static constexpr Duration period_per_operation = 20us;
  static constexpr Duration longest_period = 400us;
  /// So that one burst is forgotten within a dozen rounds.
  static constexpr std::size_t most_counted = 128;
  static constexpr double weight_of_round = 0.25;

  int divisor_;
  double load_ = 0;
};

}  // namespace orrery::agent
