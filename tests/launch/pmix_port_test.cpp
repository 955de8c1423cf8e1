// Attacks on the PMIx server's port, by somebody who knows all the PMIx variables of a rank.
#include <fstream>

#include "launch/command.hpp"

namespace orrery::test {
namespace {

using testing::HasSubstr;
using testing::Not;

constexpr uid_t other_user = 65534;

/// An MPI job whose rank prints its variables, and waits before MPI_Init until it is told to go on.
class PmixPort : public testing::Test {
 protected:
  explicit PmixPort(const std::string& options = "")
      : job(orrery_run(
            options,
            shell(fmt::format(
                "env | grep ^PMIX_; echo ready; until [ -e {} ]; do sleep 0.01; done; exec {}",
                scratch / "go", MPI_RANKS)))) {
    job.await("(ready)");
    for (const std::string& entry : find_all(job.output(), "(PMIX_.*)")) {
      const std::size_t equals = entry.find('=');
      stolen[entry.substr(0, equals)] = entry.substr(equals + 1);
    }
    // The other ways to get the job's data need its private folder.
    stolen["PMIX_GDS_MODULE"] = "hash";
  }

  [[nodiscard]] Command intrude(uid_t user, const std::string& attack) const {
    return Command({PMIX_INTRUDER, std::to_string(user), attack}, stolen);
  }
  int finish_job() {
    const std::ofstream go(scratch / "go");
    return job.wait();
  }

  Scratch scratch;
  Command job;
  Variables stolen;
};

TEST_F(PmixPort, TheIntruderCanAbortItsOwnUsersJob) {
  const Command intruder = intrude(::geteuid(), "abort");
  EXPECT_EQ(job.wait(), 66);
}

TEST_F(PmixPort, AnotherUserCannotAbortTheJob) {
  if (::geteuid() != 0) GTEST_SKIP() << "only root can be two users";
  Command intruder = intrude(other_user, "abort");
  EXPECT_EQ(intruder.wait(), 0);
  EXPECT_THAT(intruder.output(), HasSubstr("refused"));
  EXPECT_EQ(finish_job(), 0);
  EXPECT_THAT(job.errors(), HasSubstr("refused another user's process"));
}

/// The launcher of such a job listens on a socket of its own too.
class PmixPortOfATeam : public PmixPort {
 protected:
  PmixPortOfATeam() : PmixPort("--on-failure recover") {}
};

TEST_F(PmixPortOfATeam, AnotherUserIsTurnedAway) {
  if (::geteuid() != 0) GTEST_SKIP() << "only root can be two users";
  Command intruder = intrude(other_user, "abort");
  EXPECT_EQ(intruder.wait(), 0);
  EXPECT_THAT(intruder.output(), HasSubstr("refused"));
  // The program forms no team, so the job's status says nothing.
  finish_job();
  EXPECT_THAT(job.output(), HasSubstr("rank 0 has finalized"));
  EXPECT_THAT(job.errors(), HasSubstr("refused another user's process"));
  EXPECT_THAT(job.errors(), Not(HasSubstr("other users can reach")));
}

TEST_F(PmixPort, AnotherUserCannotStallMpiInit) {
  if (::geteuid() != 0) GTEST_SKIP() << "only root can be two users";
  Command intruder = intrude(other_user, "stall");
  intruder.await("(holding)");
  EXPECT_EQ(finish_job(), 0);
}

TEST_F(PmixPort, SilentConnectionsOfTheSameUserDoNotStallIt) {
  if (read_file("/proc/sys/net/ipv4/tcp_syncookies") == "0\n") GTEST_SKIP() << "no SYN cookies";
  Command intruder = intrude(::geteuid(), "silence");
  intruder.await("(holding)");
  EXPECT_EQ(finish_job(), 0);
}

TEST_F(PmixPort, TheSameUserCannotStallItWithoutTheNamespace) {
  Command intruder = intrude(::geteuid(), "stall");
  intruder.await("(holding)");
  EXPECT_EQ(finish_job(), 0);
}

TEST_F(PmixPort, ABadPmiRequestFromOutsideDoesNotStopTheJob) {
  for (const char* request : {"'cmd=init pmi_version=2\\n'", "cmd=%05000d"}) {
    Command stranger({"bash", "-c",
                      fmt::format("exec 3<> /dev/tcp/127.0.0.1/${{PMIX_SERVER_URI4##*:}} && {{ "
                                  "(printf {} >&3); cat <&3; true; }}",
                                  request)},
                     stolen);
    EXPECT_EQ(stranger.wait(), 0);
  }
  EXPECT_EQ(finish_job(), 0);
}

TEST_F(PmixPort, TheNamespaceDoesNotFollowFromThePublicJobId) {
  Command status({ORRERY_COMMAND, "status", "--json", std::to_string(job.process())});
  ASSERT_EQ(status.wait(), 0);
  const std::string id = find_all(status.output(), R"re("job":"([0-9a-f]+)")re").at(0);
  EXPECT_THAT(stolen.at("PMIX_NAMESPACE"), Not(HasSubstr(id)));
  EXPECT_EQ(finish_job(), 0);
}

}  // namespace
}  // namespace orrery::test
