// For tests of the core that run in the simulated world, where no result depends on the host.
#pragma once

#include <gtest/gtest.h>

#include "sim/checks/checked_world.hpp"
#include "sim/checks/open_bugs.hpp"

namespace orrery::sim {

/// A world whose checks must all have passed by the end of the test.
class Simulated : public CheckedWorld {
 public:
  using CheckedWorld::CheckedWorld;
  ~Simulated() {
    verdict();
    EXPECT_EQ(timeline.violation(), "");
    for (const auto& [bug, how] : timeline.open_bugs()) EXPECT_TRUE(meets.contains(bug)) << how;
  }

  /// Runs until the operation has ended, and says how.
  Cause outcome(const Operation& operation, Duration limit = 5s) {
    return run_until([&] { return operation.done(); }, limit) ? operation.report->cause
                                                              : Cause::timed_out;
  }

  /// The same for one of a stopped process, whose report lies in its ring by then.
  Cause unread_outcome(const Operation& operation, Duration limit = 5s) {
    return run_until([&] { return operation.outcome.has_value(); }, limit)
               ? operation.outcome->cause
               : Cause::timed_out;
  }

  /// As the process would find them.
  const Statistics& statistics_of(Process& process) {
    EXPECT_EQ(outcome(process.ask_statistics()), Cause::none);
    return process.last_statistics;
  }

  /// Sends one message and receives it.
  void talk(Process& sender, Process& receiver) {
    const Operation& receive = receiver.receive(sender.id(), {});
    ASSERT_EQ(outcome(sender.send(receiver.id(), {})), Cause::none);
    ASSERT_EQ(outcome(receive), Cause::none);
  }

  /// Starts a successor at a new address, with the table of the agent at `informant`.
  Agent& rejoin(Site site, Site informant) {
    Agent& successor = restart(site, agent(informant).current_table(), true);
    for (wire::Slot slot; slot.value < ranks_per_machine; ++slot.value) successor.attach(slot);
    return successor;
  }

  /// The open bugs that the test can't keep clear of. Any other fails it.
  std::set<std::string_view> meets;
};

/// Acknowledges everything that the process has been told.
inline void catch_up(Process& process) {
  for (const wire::PeerReport& report : std::vector(process.reports)) process.acknowledge(report);
}

}  // namespace orrery::sim

namespace orrery {

inline void PrintTo(Cause cause, std::ostream* out) {
  *out << fmt::format("{}", cause);
}

}  // namespace orrery
