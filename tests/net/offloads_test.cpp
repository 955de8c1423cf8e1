#include "net/bulk/offloads.hpp"

#include <gtest/gtest.h>
#include <poll.h>

#include <latch>
#include <thread>

#include "net/bulk/bulk_lanes.hpp"

namespace orrery::net {
namespace {

class OffloadedJobs : public testing::Test {
 protected:
  void publish() {
    if (offloads.publish()) lanes.workers().call(Offloads::lane);
  }
  /// It runs no job itself.
  void await_sequels(int count) {
    while (sequels < count) {
      publish();
      offloads.finish();
      std::this_thread::yield();
    }
  }
  void stage(std::function<void()> work) {
    offloads.stage({std::move(work), [this] { ++sequels; }});
  }

  int sequels = 0;
  ipc::Cores cores{wire::CoreLayout::unknown, {}};
  BulkLanes lanes{cores, {0}, true};
  Offloads& offloads = lanes.offloads();
};

TEST_F(OffloadedJobs, EachRunsOnceOnAWorkerAndHasOneSequel) {
  std::vector<int> runs(2000);
  const auto engine = std::this_thread::get_id();
  for (int count = 0; int& run : runs) {
    stage([&run, engine] { run += std::this_thread::get_id() != engine ? 1 : 100; });
    if (++count % 50 == 0) await_sequels(count);
  }
  EXPECT_EQ(runs, std::vector(runs.size(), 1));
  EXPECT_FALSE(offloads.need_tending());
}

TEST_F(OffloadedJobs, OneThatIsStuckHoldsUpNoOther) {
  std::latch page(1);
  stage([&] { page.wait(); });
  stage([] {});
  await_sequels(1);
  EXPECT_FALSE(offloads.need_tending());
  page.count_down();
  await_sequels(2);
}

TEST_F(OffloadedJobs, OneThatNoWorkerTakesFallsDueAndWakesTheEngineWhenItEnds) {
  stage([] {});
  EXPECT_TRUE(offloads.publish());
  EXPECT_TRUE(offloads.need_tending());
  std::this_thread::sleep_for(2 * Offloads::patience);
  EXPECT_TRUE(offloads.has_overdue());

  lanes.board().control_asleep = true;
  EXPECT_TRUE(offloads.run_one());
  pollfd doorbell{lanes.board().doorbell.get(), POLLIN, 0};
  EXPECT_EQ(::poll(&doorbell, 1, 0), 1);
  EXPECT_EQ(sequels, 0);
  EXPECT_TRUE(offloads.finish());
  EXPECT_EQ(sequels, 1);
}

}  // namespace
}  // namespace orrery::net
