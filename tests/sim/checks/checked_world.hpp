// A world in which every promise is watched, whatever a test makes its ranks do.
#pragma once

#include "sim/checks/accesses.hpp"
#include "sim/checks/failures.hpp"
#include "sim/checks/leaves.hpp"
#include "sim/checks/messages.hpp"
#include "sim/checks/progress.hpp"
#include "sim/checks/resources.hpp"

namespace orrery::sim {

class CheckedWorld : public World {
 public:
  explicit CheckedWorld(const Layout& layout) : World(layout) {
    observers = {&messages, &accesses, &failures, &leaves, &resources, &progress};
  }

  /// Runs the checks that need hindsight. Returns the first violation, or nothing. Those of open
  /// bugs come last.
  const std::string& verdict(bool drained = false) {
    for (Observer* observer : observers) {
      if (timeline.violation().empty()) observer->conclude(drained);
    }
    const bool only_open_bugs = timeline.violation().empty() && !timeline.open_bugs().empty();
    return only_open_bugs ? timeline.open_bugs().begin()->second : timeline.violation();
  }

  MessageCheck messages{*this};
  AccessCheck accesses{*this};
  FailureCheck failures{*this};
  LeaveCheck leaves{*this};
  ResourceCheck resources{*this};
  ProgressCheck progress{*this};
};

}  // namespace orrery::sim
