// One run, decided by its seed alone: random work under random faults, then healing, and an end
// at which every operation must have ended, every budget be back and every agent have exited.
#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <vector>

#include "base/error_deadline.hpp"
#include "sim/checks/timings.hpp"
#include "sim/world/direct.hpp"
#include "sim/world/pairs.hpp"

namespace orrery::sim {

struct TrialPlan {
  std::uint64_t seed = 0;
  std::size_t machines = 0;  ///< If 0, the seed picks from 2 to 12, and rarely up to 40.
  bool stops = false;        ///< Whether most faults are a long stop with a cut near its end.
  bool flaps = false;        ///< Whether to favour harmless outages in quick succession.
  bool leavers = false;      ///< Favours ranks that leave, fail and are restarted.
  bool holdups = false;      ///< Favours copies that the agent has to leave behind.
  bool stints = false;       ///< Whether every batch ends as early as it can.
  bool piles = false;        ///< Favours long lines at a small cap on envelopes.
  bool addresses = false;    ///< Favours addresses that tell of a restart before the stream does.
  bool pairs = false;        ///< Gives neighbours pair rings, and favours their small messages.
  bool stripes = false;      ///< With those, gives contexts rings and stripes of their own.
  Pairs::Bug pair_bug = Pairs::Bug::none;
  bool engines = false;  ///< With `pairs`: each machine has two engines, with rings between them.
  bool direct = false;   ///< Gives pairs direct connections, and favours their small messages.
  Direct::Bug direct_bug = Direct::Bug::none;
  bool suspensions = false;  ///< Favours suspensions of the whole job.
  bool cards = false;        ///< Gives the machines cards, with the rules of real ones.
  /// In seconds. The faults, and the times between them, grow and shrink with it.
  std::uint64_t error_deadline = TimeLimit::usual_seconds;
  bool offloads = false;  ///< Whether agents act as if other cores made their remote reads.
  bool verbose = false;
  /// For planting a bug, as in a World.
  std::function<void(std::vector<std::byte>&)> tamper_with_report;
  std::function<void(std::vector<std::byte>&)> tamper_with_command;
};

struct TrialResult {
  std::string violation;        ///< Empty if every promise was kept.
  bool only_open_bugs = false;  ///< Whether one was broken, but only as open cases show.
  std::uint64_t digest = 0;     ///< Of every completion and its time.
  std::size_t operations = 0;
  std::size_t faults = 0;
  Duration slowest_error{};
  Timings timings;
  bool reached_cap = false;
  std::uint64_t pair_messages = 0;
  std::uint64_t direct_messages = 0;  ///< Those whose sends have succeeded without an agent.
};

/// Should the process crash meanwhile, it prints the seed first.
TrialResult run_trial(const TrialPlan& plan);

}  // namespace orrery::sim
