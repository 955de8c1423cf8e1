#include "agent/porters.hpp"

#include <gtest/gtest.h>

#include <climits>

#include "base/threads.hpp"

namespace orrery::agent {
namespace {

// As in the first touch of a huge page, the porter never sleeps.
TEST(Porters, OneThatComputesForLongInASmallJobIsLeftBehind) {
  std::atomic<bool> released = false;
  Porters porters({.looks = INT_MAX, .looks_at_sleep = 8});
  const auto fault = [&] {
    while (!released && thread_cpu_time() < 5s) continue;
  };
  const auto never = [] { return false; };
  EXPECT_FALSE(porters.run(fault, never, Porters::Size::small));
  released = true;
}

}  // namespace
}  // namespace orrery::agent
