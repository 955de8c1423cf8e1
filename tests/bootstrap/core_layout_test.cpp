#include "bootstrap/core_layout.hpp"

#include "transport/one_core.hpp"

namespace orrery::bootstrap {
namespace {

TEST(CoreLayout, AJobThatFillsItsCpusetIsFullThoughTheHostHasMoreCores) {
  test::as_in_cpuset_of_one_core([] {
    EXPECT_EQ(layout_for_ranks(1), wire::CoreLayout::full);
    EXPECT_EQ(layout_for_ranks(2), wire::CoreLayout::unknown);
  });
}

TEST(CoreLayout, TheCallerStaysBoundToItsCore) {
  std::thread([] {
    ASSERT_TRUE(confine(0, ::sched_getcpu()));
    layout_for_ranks(1);
    cpu_set_t cores;
    ASSERT_EQ(::sched_getaffinity(0, sizeof(cores), &cores), 0);
    EXPECT_EQ(CPU_COUNT(&cores), 1);
  }).join();
}

}  // namespace
}  // namespace orrery::bootstrap
