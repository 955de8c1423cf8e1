// Programs that nobody starts an agent for. Command's destructor checks that each agent exits.
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/un.h>

#include <fstream>

#include "launch/command.hpp"
#include "wire/job_table.hpp"

namespace orrery::test {
namespace {

using testing::HasSubstr;

class Placement : public testing::Test {
 protected:
  /// Has two processes greet each other by address, and says whether they shared an agent.
  bool share_an_agent(const Variables& one, const Variables& other, const Words& mode = {}) {
    const Scratch folder;
    const auto words = [&](const char* name, const char* peer) {
      Words all{NATIVE_RANKS, "endpoint", folder / "", name, peer};
      all.insert(all.end(), mode.begin(), mode.end());
      return all;
    };
    Command first(words("a", "b"), one);
    Command second(words("b", "a"), other);
    EXPECT_EQ(first.wait(), 0);
    EXPECT_EQ(second.wait(), 0);
    EXPECT_THAT(first.output(), HasSubstr("greeted"));
    return first.output() == second.output();
  }

  Scratch home_;
  /// The folder's name makes it unique.
  Variables secret_{{"ORRERY_SECRET", home_ / "phrase"}};
};

TEST_F(Placement, ALoneProgramIsAJobOfOne) {
  Command alone({NATIVE_RANKS, "sum"});
  EXPECT_EQ(alone.wait(), 0);
  EXPECT_THAT(alone.output(), HasSubstr("rank 0 of 1 on machine 0 of 1, sum 0"));
}

TEST_F(Placement, UnderMpichsLauncherOnlyALoneRankJoins) {
  for (const char* name : {"PMI_SIZE", "PMI_PORT"}) {
    Command rank({NATIVE_RANKS, "sum"}, {{name, "2"}});
    EXPECT_EQ(rank.wait(), 1);
    EXPECT_THAT(rank.errors(), HasSubstr("speaks PMI and not PMIx"));
  }
  EXPECT_EQ(Command({NATIVE_RANKS, "sum"}, {{"PMI_SIZE", "1"}}).wait(), 0);
}

TEST_F(Placement, TheAgentOfAKilledProgramExits) {
  Command alone({NATIVE_RANKS, "sum", home_ / "never"});
  alone.await("agent");
  EXPECT_EQ(alone.family("orrery-agent").size(), 1U);
}

TEST_F(Placement, AMissingAgentOrABadAddressIsExplained) {
  for (const char* name : {"ORRERY_AGENT", "ORRERY_LISTEN"}) {
    Command alone({NATIVE_RANKS, "sum"}, {{name, "0.0.0.0"}});
    EXPECT_EQ(alone.wait(), 1);
    EXPECT_THAT(alone.errors(), HasSubstr(name));
  }
}

TEST_F(Placement, LoneJobsWithOneSecretTalkByAddress) {
  EXPECT_FALSE(share_an_agent(secret_, secret_, {"rank"}));
}

TEST_F(Placement, AnAddressFromAJobWithOtherSharedSettingsIsRefused) {
  Variables unchecked = secret_;
  unchecked["ORRERY_CHECKSUM"] = "off";
  Command first({NATIVE_RANKS, "endpoint", home_ / "", "a", "b", "rank"}, secret_);
  Command second({NATIVE_RANKS, "endpoint", home_ / "", "b", "a", "rank"}, unchecked);
  EXPECT_EQ(first.wait(), 1);
  EXPECT_EQ(second.wait(), 1);
  EXPECT_THAT(first.errors(),
              HasSubstr("ORRERY_CHECKSUM is 'off' for that peer but 'on' for this process"));
}

TEST_F(Placement, EndpointsWithOneSecretShareAnAgent) {
  EXPECT_TRUE(share_an_agent(secret_, secret_));
}

TEST_F(Placement, EndpointsTalkThoughSomebodyElseHoldsTheirAgentsName) {
  std::string name;
  {
    const Command earlier({NATIVE_RANKS, "endpoint", home_ / "", "a", "never"}, secret_);
    ASSERT_TRUE(eventually([&] { return std::filesystem::exists(home_ / "a"); }));
    const auto listener = std::filesystem::read_symlink(
        fmt::format("/proc/{}/fd/{}", earlier.family("orrery-agent").at(0),
                    static_cast<int>(wire::AgentDescriptor::rank_listener)));
    const std::string pattern = fmt::format(R"( {} @(\S+))", find_all(listener, R"((\d+))").at(0));
    // The kernel may skip a line while other sockets come and go.
    ASSERT_TRUE(eventually([&] {
      for (const auto& found : find_all(read_file("/proc/net/unix"), pattern)) name = found;
      return !name.empty();
    }));
  }
  sockaddr_un place{.sun_family = AF_UNIX};
  const auto length = offsetof(sockaddr_un, sun_path) + 1 + name.copy(place.sun_path + 1, 100);
  const Descriptor squatter(::socket(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0));
  ASSERT_TRUE(eventually(
      [&] { return ::bind(squatter.get(), reinterpret_cast<sockaddr*>(&place), length) == 0; }));
  EXPECT_FALSE(share_an_agent(secret_, secret_));
}

TEST_F(Placement, EndpointsOfDifferentJobsHaveTheirOwnAgents) {
  const auto in_job = [&](const char* name) {
    return Variables{{"HOME", home_ / ""}, {"PMIX_NAMESPACE", name}};
  };
  EXPECT_TRUE(share_an_agent(in_job("one"), in_job("one")));
  Variables other = secret_;
  secret_["PMIX_NAMESPACE"] = "one";
  other["PMIX_NAMESPACE"] = "two";
  EXPECT_FALSE(share_an_agent(secret_, other));
}

TEST_F(Placement, ASecretFileThatOthersCanReadIsRefused) {
  std::filesystem::create_directories(home_ / ".config/orrery");
  std::ofstream(home_ / ".config/orrery/secret") << "phrase";
  ::chmod((home_ / ".config/orrery/secret").c_str(), 0644);
  Command endpoint({NATIVE_RANKS, "endpoint", home_ / "", "a", "a"},
                   {{"HOME", home_ / ""}, {"PMIX_NAMESPACE", "job"}});
  EXPECT_EQ(endpoint.wait(), 1);
  EXPECT_THAT(endpoint.errors(), HasSubstr("mode 600"));
}

TEST_F(Placement, OnlyTheStepsOfOneSlurmJobShareASecret) {
  const auto in_step = [&](const char* job, const char* step) {
    return Variables{{"HOME", home_ / ""},
                     {"SLURM_JOB_ID", job},
                     {"SLURM_STEP_ID", step},
                     {"SLURM_STEP_NUM_NODES", "1"}};
  };
  EXPECT_FALSE(share_an_agent(in_step("7", "0"), in_step("7", "1")));
  Command older({NATIVE_RANKS, "endpoint", home_ / "", "a", "b"}, in_step("8", "0"));
  Command newer({NATIVE_RANKS, "endpoint", home_ / "", "b", "a"}, in_step("9", "0"));
  EXPECT_EQ(older.wait(), 1);
  EXPECT_EQ(newer.wait(), 1);
}

}  // namespace
}  // namespace orrery::test
