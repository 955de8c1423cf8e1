#include "rank/session/core_loan.hpp"

#include <gtest/gtest.h>
#include <sys/resource.h>

#include <thread>

namespace orrery::rank {
namespace {

/// In a thread of its own, as a priority can't be raised again.
int niceness_after_giving_way(const char* rank_cores, const char* spare_cores) {
  ::setenv("ORRERY_RANK_CORES", rank_cores, 1);
  ::setenv("ORRERY_SPARE_CORES", spare_cores, 1);
  int niceness = 0;
  std::thread([&] {
    give_way_to_agent(5);
    niceness = ::getpriority(PRIO_PROCESS, 0);
  }).join();
  return niceness;
}

TEST(Priority, OnlyARankThatHasTheAgentOnItsOwnCoreGivesWayAndOnlyOnce) {
  const int usual = ::getpriority(PRIO_PROCESS, 0);
  EXPECT_EQ(niceness_after_giving_way("3", "8,9"), usual);
  EXPECT_EQ(niceness_after_giving_way("", ""), usual);
  EXPECT_EQ(niceness_after_giving_way("3", ""), std::min(usual + 5, 19));
  EXPECT_EQ(niceness_after_giving_way("3", ""), usual);
  ::unsetenv("ORRERY_RANK_CORES");
}

}  // namespace
}  // namespace orrery::rank
