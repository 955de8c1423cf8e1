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

  CommandBatch(Endpoint& endpoint, Directory& directory, const Puller& puller,
               BatchLimit batch_limit)
      : endpoint_(endpoint),
        directory_(directory),
        puller_(puller),
        pull_limit_(puller.size() + most_pulls),
        batch_limit_(batch_limit) {}

  /// If so, the command must be offered to the engine next. If not, the turn is over.
  bool admits(ByteView record) {
    return ++commands_ <= most_commands && puller_.size() < pull_limit_ && has_time_for(record) &&
           (endpoint_.envelopes <= UnexpectedQueue::indexing_step || is_prepared_for(record));
  }

 private:
  /// One acknowledgement, say, may put a million messages through matching.
  bool has_time_for(ByteView record) {
    using enum wire::CommandKind;
    const auto kind = static_cast<wire::CommandKind>(record.front());
    const bool is_transfer = kind == send || kind == receive || kind == access;
    return is_transfer ? batch_limit_.admits() : batch_limit_.admits_long_item();
  }

  /// A receive that has to walk a deep queue does so over as many turns as it takes.
  bool is_prepared_for(ByteView record) {
    const auto receive = take<wire::ReceiveCommand>(record);
    if (!receive || receive->kind != wire::CommandKind::receive) return true;
    const Pattern pattern{directory_.peer_named(receive->source), receive->tag, receive->ignore};
    UnexpectedQueue& queue = endpoint_.queues(receive->context).unexpected;
    while (!queue.prepare_for(pattern)) {
      if (!batch_limit_.admits_long_item()) return false;
    }
    return true;
  }

  Endpoint& endpoint_;
  Directory& directory_;
  const Puller& puller_;
  const std::size_t pull_limit_;
  BatchLimit batch_limit_;
  std::size_t commands_ = 0;
};

}  // namespace orrery::core
