#include "faults/probe/holds.hpp"

#include <fmt/format.h>
#include <gtest/gtest.h>

namespace orrery::faults {
namespace {

using enum Scheduling::What;

/// Thread 71 of process 7 sleeps on core 0. That is stalled from 10 to 20, and core 1 from 15
/// to 30.
class Holds : public testing::Test {
 protected:
  Holds() {
    finder.add_stall(0, {10, 20});
    finder.add_stall(1, {15, 30});
    at(1, sleeps, 0);
  }

  void at(Time time, Scheduling::What what, int core) {
    finder.add({time, what, 71, core, what == sleeps || what == preempted ? 7 : 0});
  }

  std::string holds(Time known_until = 100) {
    std::string text;
    for (const int core : {0, 1, 2}) {
      for (const auto [process, span] : finder.take(core, known_until)) {
        text += fmt::format("{}:{}-{} ", process, span.start, span.end);
      }
    }
    return text;
  }

  HoldFinder finder;
};

TEST_F(Holds, ARunningThreadIsHeldForTheStallOfItsOwnCore) {
  at(5, runs, 0);
  at(40, sleeps, 0);
  EXPECT_EQ(holds(), "7:10-20 ");
  EXPECT_EQ(holds(), "");
}

TEST_F(Holds, APreemptedThreadIsHeldToo) {
  at(5, preempted, 0);
  at(21, runs, 0);
  EXPECT_EQ(holds(), "7:10-20 ");
}

TEST_F(Holds, ASleepingThreadIsNotHeld) {
  at(5, moved, 1);
  at(35, woken, 1);
  at(36, runs, 1);
  EXPECT_EQ(holds(), "");
}

TEST_F(Holds, AHoldBeginsWithTheWakeUpAndEndsWithAMove) {
  at(12, woken, 0);
  at(13, moved, 1);
  at(25, moved, 2);
  at(40, sleeps, 2);
  EXPECT_EQ(holds(), "7:12-13 7:15-25 ");
}

TEST_F(Holds, AStallThatIsNotOverYetIsAwaited) {
  at(40, woken, 0);
  at(50, moved, 1);
  EXPECT_EQ(holds(39), "");
  finder.add_stall(0, {42, 60});
  EXPECT_EQ(holds(60), "7:42-50 ");
}

TEST_F(Holds, WhatWasNotSeenIsNoHold) {
  at(5, woken, 0);
  at(16, runs, 1);
  finder.forget_threads();
  at(40, sleeps, 1);
  at(11, woken, 1);
  at(41, runs, 1);
  EXPECT_EQ(holds(), "");
}

}  // namespace
}  // namespace orrery::faults
