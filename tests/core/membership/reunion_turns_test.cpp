#include "core/membership/reunion_turns.hpp"

#include <gtest/gtest.h>

#include <set>

namespace orrery::core {
namespace {

/// How many of 100 machines get a turn in the lulls of ten ticks that recur every `cycle` ticks,
/// while so many others stay dead that the turns come no quicker.
std::size_t reached(std::size_t cycle, std::size_t lulls, bool noticed) {
  ReunionTurns turns({7});
  std::set<std::uint16_t> machines;
  for (std::size_t tick = 0; tick < cycle * lulls; ++tick) {
    if (noticed && tick % cycle == 0) turns.note_lull();
    turns.advance(200);
    for (wire::MachineId id; id.value < 100 && tick % cycle < 10; ++id.value) {
      if (turns.has_turn(id)) machines.insert(id.value);
    }
  }
  return machines.size();
}

TEST(ReunionTurns, NoRhythmOfCutsSwallowsAllTheTurnsOfAMachine) {
  for (std::size_t cycle = 11; cycle <= 128; ++cycle) {
    EXPECT_EQ(reached(cycle, 100, true), 100U) << cycle;
    EXPECT_EQ(reached(cycle, 800, false), 100U) << cycle;
  }
}

}  // namespace
}  // namespace orrery::core
