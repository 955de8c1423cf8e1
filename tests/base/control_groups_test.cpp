#include "base/control_groups.hpp"

#include <gtest/gtest.h>

#include <fstream>

namespace orrery {
namespace {

class ControlGroups : public testing::Test {
 protected:
  ~ControlGroups() override { std::filesystem::remove_all(root_); }

  void create(const std::string& name, const std::string& text) {
    std::filesystem::create_directories((root_ / name).parent_path());
    std::ofstream(root_ / name) << text << '\n';
  }
  GroupLimits limits() { return GroupLimits::of_this_process(root_); }

 private:
  std::filesystem::path root_ = testing::TempDir() + "groups-" + std::to_string(::getpid());
};

TEST_F(ControlGroups, TheTightestOfNestedGroupsCounts) {
  create("proc/self/cgroup", "0::/slurm/job/step");
  create("sys/fs/cgroup/slurm/cpu.max", "800000 100000");
  create("sys/fs/cgroup/slurm/job/cpu.max", "125000 50000");
  create("sys/fs/cgroup/slurm/job/step/cpu.max", "max 100000");
  create("sys/fs/cgroup/slurm/pids.max", "300");
  create("sys/fs/cgroup/slurm/job/step/pids.max", "max");
  create("sys/fs/cgroup/slurm/job/memory.max", "9000");
  create("sys/fs/cgroup/slurm/other/memory.max", "1000");
  EXPECT_EQ(limits().core_quota, 2.5);
  EXPECT_EQ(limits().tasks, 300);
  EXPECT_EQ(limits().memory_bytes, 9000);
}

TEST_F(ControlGroups, TheOlderVersionIsFoundWhereverAndFromWhicheverGroupItIsMounted) {
  create("proc/self/cgroup", "7:cpuset:/\n3:cpu,cpuacct:/docker/7/job\n0::/");
  create("proc/self/mountinfo",
         "31 25 0:27 / /cgroup/sets rw - cgroup cgroup rw,cpuset\n"
         "32 25 0:28 /docker/7 /cgroup/time rw shared:9 - cgroup cgroup rw,cpu,cpuacct");
  create("cgroup/time/cpu.cfs_quota_us", "-1");
  create("cgroup/time/cpu.cfs_period_us", "100000");
  EXPECT_EQ(limits().core_quota, std::nullopt);
  create("cgroup/time/job/cpu.cfs_quota_us", "300000");
  create("cgroup/time/job/cpu.cfs_period_us", "100000");
  EXPECT_EQ(limits().core_quota, 3);
  EXPECT_EQ(limits().tasks, UINT64_MAX);
}

}  // namespace
}  // namespace orrery
