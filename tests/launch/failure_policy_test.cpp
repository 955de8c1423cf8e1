#include <csignal>
#include <fstream>

#include "launch/command.hpp"
#include "launch/restart_budget.hpp"

namespace orrery::test {
namespace {

using testing::HasSubstr;
using testing::SizeIs;

void kill_process(const std::string& id) {
  ::kill(std::stoi(id), SIGKILL);
}

TEST(Stop, TheFirstFailureEndsTheJobWithItsStatus) {
  Command job(orrery_run("--machines 3", shell("[ $ORRERY_RANK = 2 ] && exit 42; exec sleep 600")));
  EXPECT_EQ(job.wait(), 42);
  EXPECT_EQ(job.errors(), "orrery: rank 2 on machine 2 exited with status 42; stopping the job\n");
}

TEST(Abort, EndsTheJobUnderEveryPolicyAndNeverWithZero) {
  for (const auto& [policy, code, status] :
       {std::tuple{"stop", 0, 1}, {"continue", 7, 7}, {"restart", 42, 42}, {"recover", 259, 3}}) {
    Command job(orrery_run(fmt::format("--machines 3 --on-failure {}", policy),
                           {NATIVE_RANKS, "abort", std::to_string(code)}));
    EXPECT_EQ(job.wait(), status) << policy;
    EXPECT_THAT(job.output(), HasSubstr("with no newline"));
    EXPECT_EQ(job.errors(),
              fmt::format("orrery: rank 1 aborted with code {}; stopping the job\n", code));
  }
}

TEST(Abort, NeedsNoLauncher) {
  Command program({NATIVE_RANKS, "abort-at-once"});
  EXPECT_EQ(program.wait(), 9);
}

TEST(Stop, ASignalIsNamedAfterTheRanksLastWords) {
  Command job(orrery_run("", shell("ulimit -c 0; echo last words >&2; kill -SEGV $$")));
  EXPECT_EQ(job.wait(), 128 + SIGSEGV);
  EXPECT_THAT(job.errors(),
              HasSubstr("last words\norrery: rank 0 on machine 0 was killed by SIGSEGV"));
}

TEST(Stop, ARankThatHasLeftIsBlamedThoughItsVictimsExitFirst) {
  Command job(
      orrery_run("--machines 2 --ranks-per-machine 2", {NATIVE_RANKS, "culprit", "2", "200"}));
  EXPECT_EQ(job.wait(), 42);
  EXPECT_EQ(job.errors(), "orrery: rank 2 on machine 1 exited with status 42; stopping the job\n");
}

TEST(Stop, ARankThatHasLeftAndRunsOnIsEndedLikeAnyOther) {
  Command job(orrery_run("--machines 2", {NATIVE_RANKS, "culprit", "1", "600000"}));
  EXPECT_EQ(job.wait(), 1);
  EXPECT_EQ(job.errors(), "orrery: rank 0 on machine 0 exited with status 1; stopping the job\n");
}

TEST(Stop, TheFilterOfARankThatHasEndedWellMayFinish) {
  const Scratch scratch;
  const std::string script = fmt::format(R"sh(if [ $ORRERY_RANK = 0 ]; then
      exec > >(while kill -0 $$ 2> /dev/null; do sleep 0.02; done; : > {0}; sleep 0.2; cat)
      echo result
    else until [ -e {0} ]; do sleep 0.02; done; exit 3; fi)sh",
                                         scratch / "ended");
  Command job(orrery_run("--machines 2", {"bash", "-c", script}));
  EXPECT_EQ(job.wait(), 3);
  EXPECT_EQ(job.output(), "result\n");
}

TEST(Stop, AProcessThatHoldsAFailedRanksOutputDoesNotGetALongGrace) {
  for (const std::string policy : {"stop", "continue"}) {
    Command job(orrery_run("--grace 600 --on-failure " + policy, shell("sleep 600 & exit 3")));
    EXPECT_EQ(job.wait(), 3);
    EXPECT_THAT(job.errors(), HasSubstr("rank 0 has left a process that holds its output"));
  }
}

TEST(Stop, ADeadAgentEndsTheJob) {
  Command job(orrery_run("--machines 2 -v", {"sleep", "600"}));
  kill_process(job.await(R"(agent of machine 1 is process (\d+))")[0]);
  EXPECT_EQ(job.wait(), 128 + SIGKILL);
  EXPECT_THAT(job.errors(), HasSubstr("the agent of machine 1 was killed by SIGKILL"));
}

TEST(Continue, SurvivorsFinishAndTheStatusTellsOfTheFailure) {
  const Scratch scratch;
  Command job(
      orrery_run("--machines 3 --on-failure continue", {NATIVE_RANKS, "outlive", scratch / "go"}));
  job.await("is waiting", 3);
  kill_process(job.await(R"(rank 0 is waiting as process (\d+))")[0]);
  job.await("rank 0 on machine 0 was killed");
  std::ofstream{scratch / "go"};
  EXPECT_EQ(job.wait(), 128 + SIGKILL);
  EXPECT_THAT(find_all(job.output(), "carried on"), SizeIs(2));
}

TEST(Continue, ADeadAgentIsReplacedAndItsRanksCarryOn) {
  const Scratch scratch;
  Command job(orrery_run("--machines 3 --on-failure continue -v",
                         {NATIVE_RANKS, "outlive", scratch / "go"}));
  job.await("is waiting", 3);
  kill_process(job.await(R"(agent of machine 1 is process (\d+))")[0]);
  const Words addresses = job.await(R"(agent of machine 1 is process \d+ at (.*))", 2);
  EXPECT_EQ(addresses[0], addresses[1]);
  std::ofstream{scratch / "go"};
  EXPECT_EQ(job.wait(), 0);
  EXPECT_THAT(find_all(job.output(), "carried on"), SizeIs(2));
}

TEST(Restart, ASuccessorTakesTheRanksPlace) {
  Command job(orrery_run("--machines 2 --ranks-per-machine 2 --on-failure restart",
                         {NATIVE_RANKS, "successor", "3"}));
  job.await("is waiting", 4);
  kill_process(job.await(R"(rank 3 is waiting as process (\d+))")[0]);
  EXPECT_EQ(job.wait(), 0);
  EXPECT_THAT(find_all(job.output(), "heard the successor"), SizeIs(3));
}

TEST(Restart, ARankThatReturnsOneFromMainRejoins) {
  Command job(
      orrery_run("--machines 2 --ranks-per-machine 2 --on-failure restart --restarts-per-minute 1",
                 {NATIVE_RANKS, "relapse", "3"}));
  EXPECT_EQ(job.wait(), 0);
  EXPECT_THAT(lines_of(job.output()),
              testing::AllOf(SizeIs(3), testing::Each("saw restarted, and heard rank 3")));
}

/// The rank may attach to the new agent before it is killed. That is an incarnation of its own, so
/// its peers may be told of two restarts.
TEST(Restart, AnAgentAndItsRankComeBackTogether) {
  Command job(
      orrery_run("--machines 3 --on-failure restart -v", {NATIVE_RANKS, "successor", "1", "2"}));
  job.await("is waiting", 3);
  const std::string agent = job.await(R"(agent of machine 1 is process (\d+))")[0];
  const std::string rank = job.await(R"(rank 1 is process (\d+))")[0];
  kill_process(agent);
  kill_process(rank);
  EXPECT_EQ(job.wait(), 0);
  EXPECT_THAT(find_all(job.output(), "heard the successor"), SizeIs(2));
}

TEST(Restart, ARankThatDiesAfterItsAgentWasReplacedRestartsTwice) {
  Command job(
      orrery_run("--machines 3 --on-failure restart -v", {NATIVE_RANKS, "successor", "1", "2"}));
  job.await("is waiting", 3);
  kill_process(job.await(R"(agent of machine 1 is process (\d+))")[0]);
  job.await("saw a restart", 2);
  kill_process(job.await(R"(rank 1 is process (\d+))")[0]);
  EXPECT_EQ(job.wait(), 0);
  EXPECT_THAT(find_all(job.output(), "saw a restart"), SizeIs(4));
  EXPECT_THAT(find_all(job.output(), "heard the successor"), SizeIs(2));
}

TEST(Restart, ARankThatKeepsFailingStopsTheJob) {
  Command job(orrery_run("--machines 2 --on-failure restart --restarts-per-minute 3",
                         shell("[ $ORRERY_RANK = 0 ] && exec sleep 600; echo start; exit 5")));
  EXPECT_EQ(job.wait(), 5);
  EXPECT_THAT(lines_of(job.output()), SizeIs(4));
  EXPECT_THAT(job.errors(), HasSubstr("used up its restarts"));
}

TEST(Restart, TheBudgetComesBackAfterAMinute) {
  launch::RestartBudget budget(2);
  const Instant start;
  EXPECT_TRUE(budget.spend(start));
  EXPECT_TRUE(budget.spend(start + 30s));
  EXPECT_FALSE(budget.spend(start + 59s));
  EXPECT_TRUE(budget.spend(start + 60s));
  EXPECT_FALSE(budget.spend(start + 61s));
}

}  // namespace
}  // namespace orrery::test
