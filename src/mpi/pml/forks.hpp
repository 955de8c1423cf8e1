// The blocking collectives on one communicator that go different ways for different lengths.
//
// The members choose without a message. If their lengths wrongly differ, they may go different
// ways, where they never meet. So one that has waited for long tells another which way it has gone,
// and that one compares.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <deque>
#include <utility>
#include <vector>

namespace orrery::mpi::pml {

enum class Route : std::uint64_t {
  native,  ///< One of Orrery's collectives.
  messages,
  empty,  ///< Only a roll call.
};

struct Fork {
  std::uint64_t communicator;
  std::uint64_t ordinal;  ///< From 1.
  Route route;
};

class Forks {
 public:
  /// Returns the route of the fork before.
  Route take(Route route) {
    const Route former = stretches_.front().route;
    ++taken_;
    if (route != former) {
      std::shift_right(stretches_.begin(), stretches_.end(), 1);
      stretches_.front() = {taken_, route};
    }
    return former;
  }
  [[nodiscard]] std::uint64_t taken() const { return taken_; }
  [[nodiscard]] Fork latest(std::uint64_t communicator) const {
    return {communicator, taken_, stretches_.front().route};
  }

  /// It is asked at intervals, and is true the second time that it finds the same fork the latest.
  bool has_just_stalled() {
    if (std::exchange(seen_, taken_) != taken_) return false;
    return std::exchange(stalled_, taken_) != taken_;
  }
  void hear(const Fork& others) { heard_.push_back(others); }
  /// Compares what it has heard, as far as this member has come.
  bool find_disagreement() {
    if (heard_.empty()) return false;
    const bool found = std::ranges::any_of(heard_, [&](const Fork& fork) { return differs(fork); });
    std::erase_if(heard_, [&](const Fork& fork) { return fork.ordinal <= taken_; });
    return found;
  }

  [[nodiscard]] bool differs(const Fork& others) const {
    const auto has_begun = [&](const Stretch& stretch) { return stretch.first <= others.ordinal; };
    const auto* own = std::ranges::find_if(stretches_, has_begun);
    return others.ordinal <= taken_ && own != stretches_.end() && own->route != others.route;
  }

 private:
  struct Stretch {
    std::uint64_t first;
    Route route;
  };

  std::uint64_t taken_ = 0;
  std::uint64_t seen_ = 0;
  std::uint64_t stalled_ = 0;
  /// The latest first. All members meet after each stretch of messages, so none is further ahead.
  std::array<Stretch, 4> stretches_{};
  std::vector<Fork> heard_;
};

/// Those of the communicators that this member has freed last.
class PastForks {
 public:
  void add(std::uint64_t communicator, const Forks& forks) {
    if (forks.taken() == 0) return;
    if (all_.size() == most) all_.pop_front();
    all_.emplace_back(communicator, forks);
  }
  [[nodiscard]] bool differ_from(const Fork& others) const {
    return std::ranges::any_of(all_, [&](const auto& past) {
      return past.first == others.communicator && past.second.differs(others);
    });
  }

 private:
  static constexpr std::size_t most = 64;

  std::deque<std::pair<std::uint64_t, Forks>> all_;
};

}  // namespace orrery::mpi::pml
