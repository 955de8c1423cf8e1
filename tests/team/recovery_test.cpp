// Real jobs lose ranks, agents and machines. Each record is then held to the contract.
#include <fstream>
#include <regex>

#include "team/victims.hpp"

namespace orrery::test {
namespace {

using testing::ContainsRegex;
using testing::Each;
using testing::HasSubstr;
using testing::Not;

struct Start {
  std::uint64_t step = 0;
  int size = 0;
  std::map<int, int> ranks;  ///< The rank in the job of each of the generation's.
};

/// The generations in a record. None may have begun twice, or before a confirmed step.
std::map<int, Start> generations_in(const std::string& record) {
  const std::regex start(
      R"(generation (\d+) starts from step (\d+) with (\d+) ranks: rank (\d+) is (\d+) .*)");
  const std::regex confirmation(R"(generation (\d+) has confirmed step (\d+))");
  std::map<int, Start> generations;
  std::map<int, std::uint64_t> confirmed;
  for (const std::string& line : lines_of(record)) {
    EXPECT_THAT(line, Not(HasSubstr("WRONG")));
    std::smatch words;
    const auto word = [&](int index) { return std::stoi(words[index]); };
    if (std::regex_match(line, words, confirmation)) confirmed[word(1)] = word(2);
    if (!std::regex_match(line, words, start)) continue;
    Start& known =
        generations.try_emplace(word(1), Start{std::stoul(words[2]), word(3)}).first->second;
    EXPECT_EQ(known.step, word(2)) << line;
    EXPECT_EQ(known.size, word(3)) << line;
    EXPECT_TRUE(known.ranks.emplace(word(4), word(5)).second) << line;
  }
  for (const auto& [number, step] : confirmed) {
    for (auto later = generations.upper_bound(number); later != generations.end(); ++later) {
      EXPECT_GE(later->second.step, step) << "generation " << later->first;
    }
  }
  return generations;
}

class Recovery : public testing::Test {
 protected:
  /// A test that fails early must still let cut.sh clean up.
  void TearDown() override {
    create("end");
    if (is_cut_) job_->wait();
  }

  void start(const std::string& options, const Words& arguments = {}) {
    job_.emplace(orrery_run("--on-failure recover " + options, program(arguments)));
  }

  /// False if this user may not make network namespaces.
  bool start_on_a_switch(int machines, const std::string& options, const Words& arguments) {
    Words words{std::string(SOURCES) + "/tests/team/cut.sh", SOURCES, folder_ / "",
                std::to_string(machines), "--on-failure recover " + options};
    std::ranges::copy(program(arguments), std::back_inserter(words));
    job_.emplace(words, Variables{{"ORRERY_UNDER_TEST", ORRERY_COMMAND}});
    is_cut_ = true;
    return job_->await("(cannot run|starts from)").front() != "cannot run";
  }

  void create(const std::string& name, const std::string& text = "") {
    std::ofstream(folder_ / "draft") << text;
    std::filesystem::rename(folder_ / "draft", folder_ / name);
  }

  /// Waits until a generation from `least` on that `fits` has confirmed a step of its own.
  int await_progress(int least = 1, const std::function<bool(const Start&)>& fits = {}) {
    int found = 0;
    const bool came = eventually([&] {
      const std::string record = job_->output();
      for (const auto& [number, start] : generations_in(record.substr(0, record.rfind('\n') + 1))) {
        if (number < least || std::ssize(start.ranks) < start.size || (fits && !fits(start)))
          continue;
        const Words steps =
            find_all(record, fmt::format(R"(generation {} has confirmed step (\d+)\n)", number));
        if (!steps.empty() && std::stoul(steps.back()) > start.step) found = number;
      }
      return found != 0;
    });
    if (!came) throw std::runtime_error("the job makes no progress");
    return found;
  }

  /// Lets the job finish, and returns its last generation.
  Start finish(int status = 0) {
    create("end");
    EXPECT_EQ(job_->wait(), status);
    const auto generations = generations_in(job_->output());
    return generations.empty() ? Start{} : generations.rbegin()->second;
  }

  std::vector<pid_t> machine(int index) {
    return processes_on(*job_, index, {"orrery-agent", "team_ranks"});
  }

  static auto without(int rank) {
    return [rank](const Start& start) {
      return std::ranges::none_of(start.ranks, [&](auto entry) { return entry.second == rank; });
    };
  }
  static auto of_size(int size) {
    return [size](const Start& start) { return start.size == size; };
  }

  Scratch folder_;
  std::optional<Command> job_;

 private:
  Words program(Words arguments) {
    arguments.insert(arguments.begin(), {TEAM_RANKS, "until=" + folder_ / "end"});
    return arguments;
  }

  bool is_cut_ = false;
};

TEST_F(Recovery, ASpareMachineTakesOverFromAKilledOne) {
  start("--machines 4 --spare-machines 1 --ranks-per-machine 2", {"copies=2"});
  const int first = await_progress();
  kill_together(machine(0));
  await_progress(first + 1);
  const Start last = finish();
  EXPECT_EQ(last.size, 6);
  EXPECT_GT(last.step, 0);
  EXPECT_THAT(
      job_->errors(),
      ContainsRegex(
          "orrery: lost ranks 0, 1 on machine 0; went back to step [1-9][0-9]* in [0-9.]+ s"));
}

TEST_F(Recovery, AskingWhetherToSaveOutlivesALossAndLetsTheTeamFinish) {
  start("--machines 5 --spare-machines 2", {"asks=1"});
  const int first = await_progress();
  kill_together(processes_on(*job_, 1, {"team_ranks"}));
  await_progress(first + 1);
  EXPECT_EQ(finish().size, 3);
}

TEST_F(Recovery, StatusSaysWhatWasLostAndHowFarTheJobWentBack) {
  start("--machines 4 --spare-machines 1 --ranks-per-machine 2 --restarts-per-minute 0");
  await_progress();
  kill_together(processes_on(*job_, 0, {"team_ranks"}));
  const std::string report =
      job_->await("lost ranks 0, 1 on machine 0; (went back to .* s), as").front();
  const auto status = [&](const std::string& option) {
    Command command({ORRERY_COMMAND, "status", std::to_string(job_->process()), option});
    command.wait();
    return command.output();
  };
  std::string text;
  ASSERT_TRUE(eventually([&] {
    return (text = status("--all")).find(report) != std::string::npos;
  })) << text;
  EXPECT_THAT(text,
              ContainsRegex("generation [0-9]+ +6 ranks +lost ranks 0-1 on machine 0 +" + report));
  EXPECT_THAT(text, Not(HasSubstr("from any rank")));
  EXPECT_TRUE(eventually([&] {
    return status("--json").find(R"("lost_ranks":[0,1],"lost_machines":[0],"step":)") !=
           std::string::npos;
  }));
  finish();
}

TEST_F(Recovery, EachAgreementEndsAlikeAtAllSurvivors) {
  start("--machines 3 --ranks-per-machine 2", {"agreements=20"});
  int generation = await_progress();
  for (const int victim : {2, 0, 1}) {
    ::kill(processes_on(*job_, victim, {"team_ranks"}).at(0), SIGKILL);
    const Words last =
        job_->await(fmt::format(R"(generation {} has agreed up to (\d+)\n)", generation), 5);
    EXPECT_THAT(last, Each(testing::AllOf(last.front(), Not("0"))));
    generation = await_progress(generation + 1);
  }
  finish();
}

TEST_F(Recovery, TwoCopiesOutliveARackThatNeverReturns) {
  start("--machines 6 --restarts-per-minute 0", {"copies=2", "fewest=4", "machines_per_rack=2"});
  const int first = await_progress();
  std::vector<pid_t> victims = machine(0);
  std::ranges::copy(machine(1), std::back_inserter(victims));
  kill_together(victims);
  await_progress(first + 1, of_size(4));
  EXPECT_GT(finish().step, 0);
  EXPECT_THAT(job_->errors(), HasSubstr("used up its restarts; carrying on without that machine"));
}

TEST_F(Recovery, SucceedsWithoutAMachineWhoseOwnLauncherIsKilled) {
  start("--machines 3 --spare-machines 1");
  const int first = await_progress();
  const std::string status =
      read_file(fmt::format("/proc/{}/status", processes_on(*job_, 0, {"team_ranks"}).at(0)));
  ::kill(std::stoi(find_all(status, R"(PPid:\s+(\d+))").at(0)), SIGKILL);
  await_progress(first + 1, without(0));
  EXPECT_GT(finish().step, 0);
}

TEST_F(Recovery, ThreeCopiesOutliveTwoMachinesAtOnce) {
  start("--machines 5 --spare-machines 2", {"cells=3000000"});
  const int first = await_progress();
  std::vector<pid_t> victims = machine(1);
  std::ranges::copy(machine(2), std::back_inserter(victims));
  kill_together(victims);
  await_progress(first + 1);
  EXPECT_GT(finish().step, 0);
}

TEST_F(Recovery, RanksKeepTheirCopiesWhenTheirAgentIsKilled) {
  start("--machines 3 --ranks-per-machine 2", {"copies=1"});
  const int first = await_progress();
  signal_all(processes_on(*job_, 1, {"orrery-agent"}), SIGKILL);
  await_progress(first + 1);
  EXPECT_GT(finish().step, 0);
}

TEST_F(Recovery, ShrinksWithoutAFrozenMachineAndGrowsWhenItWakes) {
  start("--machines 3", {"fewest=2"});
  const int first = await_progress();
  const std::vector<pid_t> victims = machine(0);
  signal_all(victims, SIGSTOP);
  const int shrunk = await_progress(first + 1, of_size(2));
  signal_all(victims, SIGCONT);
  await_progress(shrunk + 1, of_size(3));
  finish();
}

TEST_F(Recovery, FinishesWithoutARankThatStaysStopped) {
  start("--machines 3 --spare-machines 1", {"copies=2"});
  const int first = await_progress();
  signal_all(processes_on(*job_, 1, {"team_ranks"}), SIGSTOP);
  await_progress(first + 1, without(1));
  finish();
}

TEST_F(Recovery, OutlivesDeathsDuringASaveAnAgreementAndARestore) {
  start("--machines 7 --spare-machines 2", {"cells=4000000", "copies=4", "die_while_saving=3",
                                            "die_while_agreeing=0", "die_when_restored=2"});
  job_->await("(killed).*restarting it", 3);
  await_progress(3);
  EXPECT_GT(finish().step, 0);
}

TEST_F(Recovery, ARankThatDiesBeforeFinishingHasItsWorkDoneAgain) {
  start("--machines 3", {"die_before_finishing=2"});
  const int first = await_progress();
  EXPECT_GT(finish().step, 0);
  EXPECT_GT(generations_in(job_->output()).rbegin()->first, first);
}

TEST_F(Recovery, AFailureAfterTheTeamHasFinishedIsTheJobs) {
  start("--machines 3", {"die_after_finishing=1"});
  await_progress();
  finish(128 + SIGKILL);
}

TEST_F(Recovery, StopsWhenEveryCopyOfAShardIsLost) {
  start("--machines 5", {"copies=2", "patience=8"});
  const int first = await_progress();
  std::vector<pid_t> victims = processes_on(*job_, 0, {"team_ranks"});
  std::ranges::copy(processes_on(*job_, 1, {"team_ranks"}), std::back_inserter(victims));
  kill_together(victims);
  EXPECT_EQ(job_->wait(), 1);
  EXPECT_THAT(job_->errors(), HasSubstr("gives up: the last checkpoint is lost"));
  EXPECT_EQ(generations_in(job_->output()).rbegin()->first, first);
}

TEST_F(Recovery, RestartedRanksDoNotStartAfreshByThemselves) {
  start("--machines 3", {"patience=6"});
  const int first = await_progress();
  kill_together(job_->family("team_ranks"));
  EXPECT_EQ(job_->wait(), 1);
  EXPECT_THAT(job_->errors(), HasSubstr("gives up: no quorum"));
  EXPECT_EQ(generations_in(job_->output()).rbegin()->first, first);
}

TEST_F(Recovery, AFullBudgetIsAClearErrorAndLosesNothing) {
  start("--machines 3", {"budget=1000000", "overflow=1"});
  job_->await(
      "(saving 8000000 bytes needs a checkpoint_bytes of 48000000, and the plan has 1000000)");
  await_progress(2);
  EXPECT_GE(finish().step, 10);
}

TEST_F(Recovery, ASaveMustFitTheBudgetsOfItsHolders) {
  start("--machines 3 --spare-machines 1", {"budget=1000", "budget_only_at=2"});
  finish(1);
  EXPECT_THAT(job_->output(), HasSubstr("the plan has 1000 at rank 2 of the job"));
}

TEST_F(Recovery, AHolderWithASmallBudgetGivesWayToASpare) {
  start("--machines 4 --spare-machines 1", {"budget=1000", "budget_only_at=1"});
  EXPECT_TRUE(without(1)(finish()));
}

TEST_F(Recovery, AStaleGenerationAnswersOnlyForItself) {
  job_.emplace(orrery_run("--machines 3", {STALE_GENERATION}));
  EXPECT_EQ(job_->wait(), 0);
  const auto answers = [&](const std::string& question) {
    Words found = find_all(job_->output(), question + R"(: (\d+))");
    EXPECT_EQ(found.size(), 3) << question;
    return found;
  };
  EXPECT_THAT(answers("confirmed"), Each(testing::MatchesRegex("[0-5]")));
  EXPECT_THAT(answers("save is revoked"), Each("1"));
  EXPECT_THAT(answers("agree is revoked"), Each("1"));
  EXPECT_THAT(answers("asking is revoked"), Each("1"));
  EXPECT_THAT(answers("finish is revoked"), Each("1"));
  EXPECT_THAT(answers("shards after the finish"), Each("1"));
  EXPECT_THAT(answers("child"), Each("0"));
}

TEST_F(Recovery, AProgramThatAlwaysFailsIsStopped) {
  start("--machines 3", {"revoke=1"});
  EXPECT_EQ(job_->wait(), 1);
  EXPECT_THAT(job_->errors(), HasSubstr("5 generations in a row have ended with no fault"));
}

TEST_F(Recovery, ACheckpointWhoseRanksDisagreeOnTheStepIsNeverUsed) {
  start("--machines 3", {"mislabel=1"});
  EXPECT_EQ(job_->wait(), 1);
  EXPECT_THAT(job_->errors(), HasSubstr("the ranks gave different steps to one save"));
  EXPECT_THAT(find_all(job_->output(), R"(from step (\d+))"), Each("0"));
}

TEST_F(Recovery, RefusesAPlanThatTheJobCannotFill) {
  start("--machines 2 --restarts-per-minute 0", {"slots=3"});
  EXPECT_EQ(job_->wait(), 2);
  EXPECT_THAT(job_->output(), HasSubstr("the plan has 3 slots, and the job 2 ranks"));
}

TEST_F(Recovery, WorksInC) {
  job_.emplace(orrery_run("--machines 3", {TEAM_RANKS_IN_C}));
  EXPECT_EQ(job_->wait(), 0);
  EXPECT_THAT(find_all(job_->output(), "counted to (30) from 1[89] in generation [2-9]"),
              testing::SizeIs(3));
}

TEST_F(Recovery, OnlyOneSideOfACutCarriesOn) {
  if (!start_on_a_switch(4, "", {"fewest=1", "copies=3"})) GTEST_SKIP() << job_->output();
  const int first = await_progress();
  create("cut", "0 2\n2 0\n0 3\n3 0\n1 2\n2 1\n1 3\n3 1\n");
  const int shrunk = await_progress(first + 1, of_size(2));
  job_->await("(rank [23] leaves generation)", 2);
  for (const auto& [number, start] : generations_in(job_->output())) {
    EXPECT_TRUE(number < shrunk || (without(2)(start) && without(3)(start))) << number;
  }
  create("heal");
  await_progress(shrunk + 1, of_size(4));
  finish();
  EXPECT_THAT(find_all(job_->output(), R"(exits with (\d+))"),
              testing::ElementsAre("0", "0", "0", "0"));
}

TEST_F(Recovery, ALastingCutOneWayBetweenTwoMachinesEndsInAWorkingJob) {
  if (!start_on_a_switch(4, "--spare-machines 1", {})) GTEST_SKIP() << job_->output();
  const int first = await_progress();
  create("cut", "1 2\n");
  await_progress(first + 1,
                 [](const Start& start) { return without(1)(start) || without(2)(start); });
  EXPECT_EQ(finish().size, 3);
  EXPECT_THAT(find_all(job_->output(), R"(exits with (\d+))"),
              testing::ElementsAre("0", "0", "0", "0"));
}

TEST_F(Recovery, APathThatDropsOnlyLargePacketsEndsInAWorkingJob) {
  if (!start_on_a_switch(4, "--spare-machines 1", {})) GTEST_SKIP() << job_->output();
  const int first = await_progress();
  create("cut", "1 2 ip length > 1000\n");
  await_progress(first + 1,
                 [](const Start& start) { return without(1)(start) || without(2)(start); });
  create("heal");
  EXPECT_EQ(finish().size, 3);
}

}  // namespace
}  // namespace orrery::test
