#include <sys/stat.h>

#include "team/victims.hpp"

namespace orrery::test {
namespace {

using testing::ContainsRegex;
using testing::StartsWith;

/// What a short run prints. Its exit status says whether the forces agree with direct summation.
std::string simulate(int machines, int ranks_per_machine, const char* stars, const char* angle) {
  const Scratch scratch;
  Command job(
      orrery_run(fmt::format("--machines {} --ranks-per-machine {}", machines, ranks_per_machine),
                 {GALAXY, stars, "4", scratch / "picture", angle}));
  EXPECT_EQ(job.wait(), 0) << job.output() << job.errors();
  EXPECT_THAT(read_file(scratch / "picture"), StartsWith("\x89PNG"));
  return job.output();
}

std::string answer_in(const std::string& output) {
  return find_all(output, R"((\d+ stars end with the digest \w+))").at(0);
}

TEST(Galaxy, GivesTheSameAnswerOnAnyNumberOfMachines) {
  const std::string alone = answer_in(simulate(1, 1, "1500", "0.5"));
  EXPECT_THAT(alone, StartsWith("1500 stars"));
  for (const auto& [machines, ranks] : {std::pair{2, 2}, std::pair{5, 1}}) {
    const std::string output = simulate(machines, ranks, "1500", "0.5");
    EXPECT_EQ(answer_in(output), alone);
    EXPECT_THAT(output, ContainsRegex("[1-9][0-9]* stars migrated, [1-9][0-9]* were sent in halos, "
                                      "and [1-9][0-9]* reads"));
  }
}

TEST(Galaxy, GivesTheSameAnswerAfterLosingAMachineAnAgentAndARank) {
  const Scratch scratch;
  // With as many ranks, the reference keeps up with the job on a busy host.
  Command calm(orrery_run("--machines 3", {GALAXY, "400", "200", scratch / "calm"}));
  // Opening a pipe blocks, so the job can't finish before the faults, however long they take.
  ASSERT_EQ(::mkfifo((scratch / "pipe").c_str(), 0600), 0);
  std::filesystem::create_hard_link(scratch / "pipe", scratch / "picture");
  Command job(orrery_run("--machines 4 --spare-machines 1 --on-failure recover",
                         {GALAXY, "400", "200", scratch / "picture"}));
  job.await("(step 50)");
  kill_together(processes_on(job, 0, {"orrery-agent", "galaxy"}));
  job.await("(went back to step)");
  const std::vector<pid_t> frozen = processes_on(job, 2, {"galaxy"});
  signal_all(frozen, SIGSTOP);
  signal_all(processes_on(job, 1, {"orrery-agent"}), SIGKILL);
  job.await("(lost ranks? [0-9, ]*2[0-9, ]* on)");
  signal_all(frozen, SIGCONT);
  std::filesystem::remove(scratch / "picture");
  const Command reader(shell("exec cat " + scratch / "pipe" + " > /dev/null"));

  ASSERT_EQ(job.wait(), 0);
  ASSERT_EQ(calm.wait(), 0);
  const Words digests = find_all(job.output(), R"((\d+ stars end with the digest \w+))");
  EXPECT_THAT(digests, testing::AllOf(testing::Not(testing::IsEmpty()),
                                      testing::Each(answer_in(calm.output()))));
}

TEST(Galaxy, OpeningEveryBoxIsDirectSummation) {
  const std::string output = simulate(3, 1, "300", "0");
  EXPECT_LT(std::stod(find_all(output, "direct summation by (.*)\n").at(0)), 1e-12);
}

TEST(Galaxy, SomeRanksMayHaveNoStars) {
  EXPECT_THAT(answer_in(simulate(2, 2, "2", "0")), StartsWith("2 stars"));
}

}  // namespace
}  // namespace orrery::test
