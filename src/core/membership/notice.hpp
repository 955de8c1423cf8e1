// A frame that was written for every linked machine, and the machines that have yet to hear it.
#pragma once

#include <algorithm>
#include <vector>

#include "core/membership/machine.hpp"

namespace orrery::core {

class Notice {
 public:
  /// The frame is the last in that machine's stream.
  void await(const Machine& machine) {
    awaited_.push_back({&machine, machine.link.stream.end(), machine.link.deferred});
  }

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

  /// Whether a machine that was sent the frame at once has yet to hear it, and is not answering.
  [[nodiscard]] bool is_held_up() const {
    return std::ranges::any_of(awaited_, [](const Listener& listener) {
      return listener.is_awaited() && !listener.deferred && listener.machine->answers_are_held_up();
    });
  }

  /// The machines that keep `all_have_heard` from being true.
  [[nodiscard]] std::vector<wire::MachineId> awaited() const {
    std::vector<wire::MachineId> machines;
    for (const Listener& listener : awaited_) {
      if (listener.is_awaited()) machines.push_back(listener.machine->id);
    }
    return machines;
  }

 private:
  struct Listener {
    const Machine* machine = nullptr;
    std::uint64_t frame_end = 0;
    bool deferred = false;  ///< Whether the frame had to wait for the link's turn.

    [[nodiscard]] bool has_heard() const {
      return machine->link.stream.acknowledged() >= frame_end;
    }
    [[nodiscard]] bool is_awaited() const { return !has_heard() && machine->has_live_members(); }
  };

  std::vector<Listener> awaited_;  ///< At most one for each machine.
};

}  // namespace orrery::core
