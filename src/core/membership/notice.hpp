// A frame that was written for every linked machine, and the machines that have yet to hear it.
#pragma once

#include <algorithm>
#include <vector>

#include "core/membership/machine.hpp"

namespace orrery::core {

class Notice {
 public:
  /// The frame is the last in that machine's stream.
  void await(const Machine& machine) { awaited_.push_back({&machine, machine.link.stream.end()}); }

  /// Stops waiting for a machine that is lost. Returns whether it had yet to acknowledge the frame.
  bool give_up(const Machine& machine) {
    const auto found = std::ranges::find(awaited_, &machine, &Listener::machine);
    if (found == awaited_.end()) return false;
    const bool unheard = !found->has_heard();
    awaited_.erase(found);
    return unheard;
  }

  /// Whether each has acknowledged the frame, or is lost, or has nobody left to care.
  bool all_have_heard() {
    while (!awaited_.empty() && !awaited_.back().is_awaited()) awaited_.pop_back();
    return awaited_.empty();
  }

 private:
  struct Listener {
    const Machine* machine = nullptr;
    std::uint64_t frame_end = 0;

    [[nodiscard]] bool has_heard() const {
      return machine->link.stream.acknowledged() >= frame_end;
    }
    [[nodiscard]] bool is_awaited() const { return !has_heard() && machine->has_live_members(); }
  };

  std::vector<Listener> awaited_;  ///< At most one for each machine.
};

}  // namespace orrery::core
