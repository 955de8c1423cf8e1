// Counts what a generation costs a team that has no other fault, on a model of real machines.
//
// The team forms, confirms a checkpoint, and loses one machine, whose work a spare machine takes.
// Or a tenth of its machines are idle, and as many become slow.
// Each machine has one link and one agent, at which its messages queue. Computing takes no time.
#pragma once

#include <set>

#include "team/sim/process.hpp"

namespace orrery::team::sim {

class Meter {
 public:
  explicit Meter(World& world) : world_(world) {}

  /// Prints the costs, and requires that they follow the number of machines.
  void run();
  /// Counts a message, and returns how long it takes to arrive.
  Duration carry(Rank from, Rank to, std::size_t bytes);

 private:
  struct Traffic {
    std::size_t messages = 0;
    std::size_t bytes = 0;
  };

  void replace_slow_machines();
  /// Returns the messages between machines that a second of that costs each machine.
  double measure_rate(std::string_view name, const std::function<bool()>& is_over);
  /// Runs until all the participants of that view know its base to be in place.
  void measure(std::string_view name, std::uint32_t view);
  void run_until(const std::function<bool(const Member&)>& holds);

  World& world_;
  Traffic between_machines_;
  Traffic within_machines_;
  std::map<int, std::size_t> sent_bytes_;  ///< By machine, to others.
  std::set<std::pair<int, int>> links_;
  std::map<int, Instant> link_free_at_;
  std::map<int, Instant> agent_free_at_;
};

}  // namespace orrery::team::sim
