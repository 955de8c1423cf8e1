// Real jobs on a network that drops large packets, or is only bad. Each has a network namespace.
#include <fmt/format.h>

#include "launch/command.hpp"

namespace orrery::test {
namespace {

using testing::Each;
using testing::HasSubstr;

constexpr std::size_t block = 16 * mebibyte;

/// A rule on the input hook looks like a loss on the way. One on the output hook fails the send.
std::string drop(const char* packets, const char* hook = "input") {
  return fmt::format(
      "nft 'table inet bad {{ chain bad {{ type filter hook {} priority 0; {} drop; }}; }}'", hook,
      packets);
}
std::string drop_large(const char* hook = "input") {
  return drop("meta length > 3000", hook);
}
std::string for_two_seconds(const std::string& fault) {
  return fault + " && { sleep 2 && nft flush ruleset & }";
}

struct Case {
  const char* name;
  const char* operation;
  std::size_t bytes;
  const char* attempt;  ///< Whether the connections are new, or have carried such a transfer.
  std::string fault;
};

void PrintTo(const Case& test, std::ostream* out) {
  *out << test.name;
}

class OnABadNetwork : public testing::TestWithParam<Case> {
 protected:
  void SetUp() override {
    if (Command(shell("unshare --net nft list ruleset")).wait() != 0)
      GTEST_SKIP() << "network namespaces need root";
  }

  /// Each rank's line of output.
  static std::string run_job() {
    const Case& test = GetParam();
    Words words{
        "/usr/bin/env", "unshare", "--net", "sh", "-c", "ip link set lo up && exec \"$@\"", "sh"};
    const Words program{ONE_TRANSFER, test.operation, std::to_string(test.bytes), test.attempt,
                        test.fault};
    std::ranges::copy(orrery_run("--machines 2 --ranks-per-machine 1", program),
                      std::back_inserter(words));
    Command job(words);
    EXPECT_EQ(job.wait(), 0) << job.errors();
    EXPECT_EQ(lines_of(job.output()).size(), 2);
    return job.output();
  }
};

using BlackHole = OnABadNetwork;
using NoBlackHole = OnABadNetwork;

TEST_P(BlackHole, FailsBothEndsInTimeAndSaysWhy) {
  const std::string output = run_job();
  EXPECT_THAT(lines_of(output), Each(HasSubstr("small packets pass")));
  for (const std::string& taken : find_all(output, "after (\\d+) ms"))
    EXPECT_LT(std::stoi(taken), 5000);
}

INSTANTIATE_TEST_SUITE_P(
    PathMtu, BlackHole,
    testing::Values(Case{"send", "send", block, "first", drop_large()},
                    Case{"later_send", "send", block, "second", drop_large("output")},
                    Case{"write", "write", block, "second", drop_large()},
                    Case{"eager_send", "send", 4000, "first", drop_large("output")},
                    Case{"eager_read", "read", 4000, "second", drop_large()}));

TEST_P(NoBlackHole, CausesNoError) {
  EXPECT_THAT(lines_of(run_job()), Each(HasSubstr("succeeded")));
}

const std::string small_mtu = "ip link set lo mtu 1500 gso_max_size 1500 && ";

INSTANTIATE_TEST_SUITE_P(
    PathMtu, NoBlackHole,
    testing::Values(
        Case{"brief_black_hole", "send", block, "first", for_two_seconds(drop_large())},
        Case{"brief_cut", "send", block, "first",
             for_two_seconds(drop_large() + " && " + drop("meta l4proto udp"))},
        Case{"lossy", "send", 4 * mebibyte, "first", small_mtu + drop("numgen random mod 100 < 5")},
        Case{"slow", "send", mebibyte, "first",
             small_mtu + "tc qdisc add dev lo root tbf rate 2mbit burst 4kb latency 100ms"}));

}  // namespace
}  // namespace orrery::test
