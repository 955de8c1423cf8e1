#include "team/default_budget.hpp"

#include <fstream>

#include "launch/command.hpp"

namespace orrery::team {
namespace {

class DefaultBudget : public testing::Test {
 protected:
  void create(const std::string& name, const std::string& text) {
    const std::filesystem::path path = root_ / name;
    std::filesystem::create_directories(path.parent_path());
    std::ofstream(path) << text << '\n';
  }

  test::Scratch root_;
};

TEST_F(DefaultBudget, FitsIntoTheArena) {
  EXPECT_EQ(default_budget(1, 1000, root_ / ""), 800);
}

TEST_F(DefaultBudget, GoesByTheTightestOfItsControlGroups) {
  create("proc/self/cgroup", "0::/jobs/seven/step");
  create("sys/fs/cgroup/jobs/memory.max", "9000");
  create("sys/fs/cgroup/jobs/seven/memory.max", "8000");
  create("sys/fs/cgroup/jobs/seven/step/memory.max", "max");
  EXPECT_EQ(default_budget(4, 1'000'000, root_ / ""), 1000);
}

TEST_F(DefaultBudget, GoesByAContainersLimitInTheOlderHierarchy) {
  create("proc/self/cgroup", "5:cpu:/\n4:memory:/containers/seven");
  create("sys/fs/cgroup/memory/memory.limit_in_bytes", "8000");
  EXPECT_EQ(default_budget(1, 1'000'000, root_ / ""), 4000);
}

}  // namespace
}  // namespace orrery::team
