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

  Turn(Endpoint& endpoint, const Puller& puller)
      : endpoint_(endpoint), puller_(puller), pull_limit_(puller.size() + most_pulls) {}

  /// If so, the command must be given to the engine next. If not, the turn is over.
  bool admits(ByteView record) {
    return ++commands_ <= most_commands && puller_.size() < pull_limit_ &&
           (endpoint_.envelopes <= UnexpectedQueue::indexing_step || is_prepared_for(record));
  }

 private:
  /// A receive that needs a new view of a deep queue waits for it, over as many turns as it takes.
  bool is_prepared_for(ByteView record) {
    const auto receive = take<wire::ReceiveCommand>(record);
    if (!receive || receive->kind != wire::CommandKind::receive) return true;
    const Pattern pattern{receive->source, receive->tag, receive->ignore};
    return endpoint_.queues(receive->context).unexpected.prepare_for(pattern);
  }

  Endpoint& endpoint_;
  const Puller& puller_;
  const std::size_t pull_limit_;
  std::size_t commands_ = 0;
};

}  // namespace orrery::core
