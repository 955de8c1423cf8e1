#include "mpi/osc/gate.hpp"

#include <gtest/gtest.h>
#include <sys/resource.h>
#include <unistd.h>

#include <chrono>
#include <future>
#include <thread>

namespace orrery::mpi::osc {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

long own_switches() {
  rusage usage{};
  ::getrusage(RUSAGE_THREAD, &usage);
  return usage.ru_nvcsw + usage.ru_nivcsw;
}

/// A thread that spins stands in for one whose core is paused, or busy with a long page fault.
TEST(WindowGate, ShuttingOutlastsAThreadThatKeepsItsCore) {
  Gate gate{};
  gate.open();
  std::atomic<bool> has_entered = false;
  std::atomic<bool> is_shut = false;
  const std::jthread user([&] {
    Gate::Lane* lane = gate.enter();
    long switches = own_switches();
    has_entered = true;
    for (long now = switches; gate.is_open(); now = own_switches()) switches = now;
    const auto end = Clock::now() + 100ms;
    while (!is_shut && Clock::now() < end) {
    }
    EXPECT_TRUE(!is_shut || own_switches() != switches);
    Gate::leave(*lane);
  });
  while (!has_entered) std::this_thread::sleep_for(1ms);
  gate.shut(::getpid());
  is_shut = true;
}

TEST(WindowGate, ShuttingDoesNotWaitForAThreadThatSleeps) {
  Gate gate{};
  gate.open();
  std::promise<void> shutting;
  const std::future<void> is_shut = shutting.get_future();
  Gate::Lane* lane = gate.enter();
  const std::jthread owner([&] {
    gate.shut(::getpid());
    shutting.set_value();
  });
  EXPECT_EQ(is_shut.wait_for(30s), std::future_status::ready);
  Gate::leave(*lane);
}

}  // namespace
}  // namespace orrery::mpi::osc
