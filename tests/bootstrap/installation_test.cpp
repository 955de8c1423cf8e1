#include "bootstrap/installation.hpp"

#include <sys/stat.h>

#include <fstream>

#include "launch/command.hpp"

namespace orrery::test {
namespace {

class Installation : public testing::Test {
 protected:
  static constexpr uid_t stranger = 65534;

  std::string make(const std::string& name) {
    const std::filesystem::path path = root_ / name;
    std::filesystem::create_directories(path.parent_path());
    std::ofstream{path};
    return path;
  }
  std::optional<std::filesystem::path> agent_seen_from(const std::string& name) {
    return bootstrap::find_installed("bin/orrery-agent", make(name));
  }
  void give_away(const std::string& name) {
    ASSERT_EQ(::lchown((root_ / name).c_str(), stranger, stranger), 0);
  }

  void TearDown() override { ::umask(mask_); }

  const mode_t mask_ = ::umask(022);
  Scratch root_;
  const std::string agent_ = make("bin/orrery-agent");
};

TEST_F(Installation, EachPartFindsTheAgentOfItsPrefix) {
  for (const char* part : {"bin/orrery", "lib/liborrery.so", "lib/libfabric/liborrery-fi.so"}) {
    EXPECT_EQ(agent_seen_from(part), agent_) << part;
  }
}

TEST_F(Installation, TheSearchDoesNotClimbPastThePrefix) {
  EXPECT_EQ(agent_seen_from("job/lib/liborrery.so"), std::nullopt);
}

TEST_F(Installation, WhatAnybodyCanReplaceIsPassedOver) {
  for (const std::string& path : {root_ / "", root_ / "bin", agent_}) {
    ::chmod(path.c_str(), 0777);
    EXPECT_EQ(agent_seen_from("job/liborrery.so"), std::nullopt) << path;
    ::chmod(path.c_str(), 0755);
  }
  ::chmod((root_ / "").c_str(), 01777);
  EXPECT_EQ(agent_seen_from("job/liborrery.so"), agent_);
}

TEST_F(Installation, ModesDoNotCountWhereEverythingIsOpenToAll) {
  for (const std::string& path : {root_ / "", root_ / "bin", agent_, make("lib/liborrery.so")}) {
    ::chmod(path.c_str(), 0777);
  }
  EXPECT_EQ(agent_seen_from("lib/liborrery.so"), agent_);
}

TEST_F(Installation, AnotherUsersFilesCountOnlyBesideThatUsersLibrary) {
  if (::geteuid() != 0) GTEST_SKIP() << "needs root, to give files away";
  give_away("bin");
  EXPECT_EQ(agent_seen_from("job/liborrery.so"), std::nullopt);
  give_away("bin/orrery-agent");
  EXPECT_EQ(agent_seen_from("job/liborrery.so"), std::nullopt);
  give_away("job/liborrery.so");
  EXPECT_EQ(agent_seen_from("job/liborrery.so"), agent_);
}

TEST_F(Installation, AnotherUsersLinkIsNotFollowed) {
  if (::geteuid() != 0) GTEST_SKIP() << "needs root, to give files away";
  std::filesystem::rename(root_ / "bin", root_ / "elsewhere");
  std::filesystem::create_symlink("elsewhere", root_ / "bin");
  EXPECT_EQ(agent_seen_from("job/liborrery.so"), agent_);
  give_away("bin");
  EXPECT_EQ(agent_seen_from("job/liborrery.so"), std::nullopt);
}

}  // namespace
}  // namespace orrery::test
