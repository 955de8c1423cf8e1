// `--on-failure rerun` on one host. The fault plan `reruns` has real machines, cuts and pauses.
#include <csignal>
#include <fstream>

#include "base/proc_files.hpp"
#include "launch/command.hpp"
#include "launch/rerun/roll.hpp"

namespace orrery::test {
namespace {

using launch::RollEntry;
using launch::rule_on;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::Not;
using testing::SizeIs;
using testing::UnorderedElementsAre;
using enum launch::Ruling::Step;

/// Attempt 1 has failed on the first `places` of the machines, in generation 1.
std::vector<RollEntry> roll_after_failure(int machines, int places) {
  std::vector<RollEntry> roll(machines);
  for (int machine = 0; RollEntry & entry : roll) {
    entry = {.course = {.attempt = 1, .places = places, .reruns_left = 1, .generation = 1},
             .machine = machine,
             .place = machine < places ? machine : RollEntry::none,
             .failure = 7,
             .has_failed = 1,
             .leases_are_over = 1};
    ++machine;
  }
  return roll;
}

TEST(Roll, SparesTakeTheLostAndTheSlowestPlacesAndTheOthersStay) {
  auto roll = roll_after_failure(6, 4);
  roll.erase(roll.begin());
  roll[0].slowness = 1;
  roll[1].slowness = 3;
  const auto ruling = rule_on(roll, 2);
  EXPECT_EQ(ruling.step, begin);
  EXPECT_THAT(ruling.roster, ElementsAre(3, 0, 4, 2));
  EXPECT_EQ(ruling.course.attempt, 2);
  EXPECT_EQ(ruling.course.reruns_left, 1);
}

TEST(Roll, NoAttemptBeginsWhileAnEarlierMayRun) {
  auto roll = roll_after_failure(3, 2);
  roll[1].runs = 1;
  EXPECT_EQ(rule_on(roll, 1).step, stop);
  roll[1].runs = 0;
  roll[2].leases_are_over = 0;
  EXPECT_EQ(rule_on(roll, 2).step, wait);
}

TEST(Roll, AnAttemptThatOnlySomeHaveBegunIsStopped) {
  auto roll = roll_after_failure(2, 2);
  roll[1] = {.course = {.attempt = 2, .places = 2}, .machine = 1, .place = 1, .runs = 1};
  const auto ruling = rule_on(roll, 2);
  EXPECT_EQ(ruling.step, stop);
  EXPECT_EQ(ruling.course.attempt, 2);
}

TEST(Roll, StewardsThatHaveAllForgottenTheJobDoNotBeginItAnew) {
  const std::vector roll(3, RollEntry{.leases_are_over = 1});
  const auto ruling = rule_on(roll, 5);
  EXPECT_EQ(ruling.step, end);
  EXPECT_EQ(ruling.outcome, 1);
}

TEST(Roll, MachinesWithDifferentOptionsBeginNothing) {
  std::vector roll(
      2, RollEntry{.course = {.places = 1, .ranks_per_machine = 8}, .leases_are_over = 1});
  EXPECT_EQ(rule_on(roll, 1).step, begin);
  roll[1].course.ranks_per_machine = 4;
  EXPECT_EQ(rule_on(roll, 1).step, end);
  EXPECT_EQ(rule_on(roll, 1).outcome, 2);
}

TEST(Rerun, LaterAttemptsHaveTheirOwnNumberCommandAndSecret) {
  const std::string show = "echo $0 $ORRERY_ATTEMPT $ORRERY_RANK/$ORRERY_SIZE $ORRERY_SECRET";
  Words words = orrery_run("--machines 3 --spare-machines 1 --on-failure rerun",
                           {"sh", "-c", "trap '' TERM; " + show + "; exit 3", "first"});
  words.insert(words.begin() + 2, {"--rerun-command", fmt::format("sh -c '{}' later", show)});
  Command job(words);
  EXPECT_EQ(job.wait(), 0);
  EXPECT_THAT(find_all(job.output(), "(later .*/.) "),
              UnorderedElementsAre("later 2 0/2", "later 2 1/2"));
  EXPECT_NE(find_all(job.output(), "first 1 ./2 (.+)").at(0),
            find_all(job.output(), "later 2 ./2 (.+)").at(0));
  EXPECT_THAT(job.errors(), HasSubstr("failed with status 3; starting attempt 2\n"));
}

TEST(Rerun, AProgramThatKeepsFailingEndsTheJobWithItsStatus) {
  Command job(orrery_run("--machines 3 --spare-machines 1 --on-failure rerun --reruns 2",
                         {NATIVE_RANKS, "abort", "42"}));
  EXPECT_EQ(job.wait(), 42);
  EXPECT_THAT(find_all(job.errors(), "starting attempt (.+)"), ElementsAre("2", "3"));
}

TEST(Rerun, ASignalReachesTheRanksAndEndsTheJob) {
  for (const int number : {SIGINT, SIGTERM}) {
    Command job(orrery_run("--machines 3 --spare-machines 1 --on-failure rerun --grace 600",
                           shell(fmt::format("trap 'echo saved; exit 1' {}; echo ready; "
                                             "while :; do sleep 0.05; done",
                                             number))));
    job.await("(ready)", 2);
    ::kill(job.process(), number);
    EXPECT_EQ(job.wait(), 128 + number);
    EXPECT_THAT(lines_of(job.output()), ElementsAre("ready", "ready", "saved", "saved"));
    EXPECT_THAT(job.errors(), Not(HasSubstr("attempt")));
  }
}

TEST(Rerun, AnMpiProgramOutlivesTheFirstSimulatedMachine) {
  const Scratch scratch;
  Command job(orrery_run("-v --machines 3 --spare-machines 1 --on-failure rerun",
                         {RESTART_FILE_RANKS, scratch / ""}));
  ASSERT_TRUE(eventually([&] { return std::filesystem::exists(scratch / "state"); }));
  const pid_t agent = std::stoi(job.await("steward's agent of machine 0 is process (\\d+)").at(0));
  ::kill(proc::status_of(agent).parent, SIGKILL);
  job.await("(attempt 2, with machine 2 as machine 0)");
  std::ofstream(scratch / "end").flush();
  EXPECT_EQ(job.wait(), 0);
  EXPECT_EQ(job.output(), "finished 1 steps with the sum 3\n");
}

TEST(Rerun, EachAttemptReadsAFileOfInputAnewAndNoneFollowsALostReader) {
  const Scratch scratch;
  std::ofstream(scratch / "input") << "deck\n";
  Command job(shell(fmt::format(
      R"({0} run --on-failure rerun --reruns 1 -- sh -c 'cat; exit 3' < {1}
         {0} run --on-failure rerun -- yes | head -1)",
      ORRERY_COMMAND, scratch / "input")));
  EXPECT_EQ(job.wait(), 0);
  EXPECT_EQ(job.output(), "deck\ndeck\ny\n");
  EXPECT_THAT(find_all(job.errors(), "(starting attempt)"), SizeIs(1));
}

TEST(Rerun, AKilledLauncherLeavesNothing) {
  Command job(orrery_run("--machines 2 --on-failure rerun",
                         shell("echo in $OMPI_MCA_osc_sm_backing_directory; exec sleep 600")));
  const std::filesystem::path folder = job.await("in (/.*orrery-[^/]+)/", 2).at(0);
  EXPECT_THAT(job.family("orrery-steward"), SizeIs(2));
  ::kill(job.process(), SIGKILL);
  EXPECT_EQ(job.wait(), 128 + SIGKILL);
  EXPECT_TRUE(eventually([&] { return !std::filesystem::exists(folder); }));
}

TEST(Rerun, ABadLaterCommandIsRefusedBeforeTheFirstAttempt) {
  for (const auto& [options, status] : {std::pair{"--on-failure rerun --rerun-command a|b", 2},
                                        {"--on-failure rerun --rerun-command /no/such", 127},
                                        {"--rerun-command true", 2}}) {
    Command job(orrery_run(options, {"echo", "ran"}));
    EXPECT_EQ(job.wait(), status) << options;
    EXPECT_EQ(job.output(), "");
  }
}

}  // namespace
}  // namespace orrery::test
