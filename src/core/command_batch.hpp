// How much of one rank's work an agent takes on before it looks at everybody else's again.
#pragma once

#include "core/batch_limit.hpp"
#include "core/transfer/puller.hpp"

namespace orrery::core {

/// The commands that are not admitted stay in the rank's ring, for its next turn.
class CommandBatch {
 public:
  static constexpr std::size_t most_commands = 256;
  /// A command that starts a fetch brings over ten times the work, though in later rounds.
  static constexpr std::size_t most_pulls = 16;

  CommandBatch(const Puller& puller, BatchLimit batch_limit)
      : puller_(puller), pull_limit_(puller.size() + most_pulls), batch_limit_(batch_limit) {}

  /// If so, the command must be offered to the engine next. If not, the turn is over.
  bool admits(ByteView record) {
    return ++commands_ <= most_commands && puller_.size() < pull_limit_ && has_time_for(record);
  }

 private:
  /// One acknowledgement, say, may concern every peer of the job.
  bool has_time_for(ByteView record) {
    using enum wire::CommandKind;
    const auto kind = static_cast<wire::CommandKind>(record.front());
    const bool is_transfer = kind == send || kind == access || kind >= fetch;
    return is_transfer ? batch_limit_.admits() : batch_limit_.admits_long_item();
  }

  const Puller& puller_;
  const std::size_t pull_limit_;
  BatchLimit batch_limit_;
  std::size_t commands_ = 0;
};

}  // namespace orrery::core
