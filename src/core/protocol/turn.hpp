// How much of one rank's work an agent takes on before it looks at everybody else's again.
#pragma once

#include "core/protocol/puller.hpp"

namespace orrery::core {

/// The commands that are not admitted stay in the rank's ring, for its next turn.
class Turn {
 public:
  static constexpr std::size_t most_commands = 256;
  /// A command that starts a fetch brings over ten times the work, though in later rounds.
  static constexpr std::size_t most_pulls = 16;

  explicit Turn(const Puller& puller) : puller_(puller), pull_limit_(puller.size() + most_pulls) {}

  /// If so, a command must be given to the engine next. If not, the turn is over.
  bool admits_another() { return ++commands_ <= most_commands && puller_.size() < pull_limit_; }

 private:
  const Puller& puller_;
  const std::size_t pull_limit_;
  std::size_t commands_ = 0;
};

}  // namespace orrery::core
