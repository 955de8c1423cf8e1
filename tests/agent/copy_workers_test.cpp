#include "agent/bulk/copy_workers.hpp"

#include <gtest/gtest.h>

#include <map>

namespace orrery::agent {
namespace {

using transport::CoreSet;

/// One lane, which stays ready for a number of turns that each cost a rank a millisecond.
class CopyWorkersOnFourCores : public testing::Test {
 protected:
  /// How many turns each thread took.
  std::map<std::thread::id, int> take_turns(int count) {
    std::map<std::thread::id, int> turns;
    std::atomic<int> left = count;
    CopyWorkers workers(cores, lanes, [&](std::uint64_t, ByteSpan, int) {
      ++turns[std::this_thread::get_id()];
      return Lane::Turn{.still_ready = --left > 0, .rank_cpu_time = 1ms};
    });
    lanes.watch(lane, EPOLLOUT | EPOLLONESHOT, {Source::lane});
    workers.dispatch();
    while (left > 0) std::this_thread::yield();
    return turns;
  }

  // No host has cores with these numbers, so the workers stay wherever they are allowed.
  static constexpr std::size_t first_core = CPU_SETSIZE - 4;
  Cores cores{wire::CoreLayout::full, CoreSet(0b1111) << first_core};
  Poller lanes;
  Descriptor lane = make_doorbell();
};

TEST_F(CopyWorkersOnFourCores, OneTransferIsSpreadOverAllButTheControlThreads) {
  const auto turns = take_turns(300);
  ASSERT_EQ(turns.size(), 3);
  for (const auto& [thread, count] : turns) EXPECT_GT(count, 50);
}

TEST_F(CopyWorkersOnFourCores, AWaitingRanksCoreTakesItAll) {
  cores.set_waiting(CoreSet().set(first_core + 2));
  EXPECT_EQ(take_turns(300).size(), 1);
  for (const Cores::Index core : {0, 1, 3}) EXPECT_EQ(cores.cost_of(core), 0ns);
}

}  // namespace
}  // namespace orrery::agent
