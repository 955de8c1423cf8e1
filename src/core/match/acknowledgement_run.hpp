// Merges the acknowledgements of ranks that were lost together, on their way to the agent.
//
// One is held back only while it continues an earlier one that has yet to be answered. So a lone
// one never waits, and that answer lets the rest go even if the application makes no further call.
#pragma once

#include <optional>
#include <utility>

#include "wire/commands.hpp"

namespace orrery::core {

class AcknowledgementRun {
 public:
  /// For every command. If it is not held, what `take` gives must be written before it.
  bool holds(ByteView command) {
    if (static_cast<wire::CommandKind>(command.front()) != wire::CommandKind::acknowledge)
      return false;
    const auto next = orrery::take<wire::AcknowledgeCommand>(command).value();
    const auto last = std::exchange(last_, next);
    if (!last || next.peer != last->peer + 1 || next.serial != last->serial ||
        next.give_up != last->give_up) {
      return false;
    }
    held_ ? void(++held_->further) : void(held_ = next);
    return true;
  }
  [[nodiscard]] bool is_holding() const { return held_.has_value(); }
  std::optional<wire::AcknowledgeCommand> take() { return std::exchange(held_, std::nullopt); }
  /// For every EchoNotice. What `take` gives must be written next.
  void note_echo() {
    if (!held_) last_.reset();
  }

 private:
  std::optional<wire::AcknowledgeCommand> last_;
  std::optional<wire::AcknowledgeCommand> held_;
};

}  // namespace orrery::core
