#include <csignal>

#include "base/settings.hpp"
#include "base/threads.hpp"
#include "cli/tools.hpp"

namespace orrery::test {
namespace {

Words scene(const std::string& options, const std::string& name) {
  return orrery_run(options, {WAITING_RANKS, name});
}

std::uint64_t peak_kibibytes_of(pid_t process) {
  const std::string status = read_file(fmt::format("/proc/{}/status", process));
  return parse_count(find_all(status, R"(VmHWM:\s*(\d+))").at(0)).value();
}

TEST(Status, FindsACycleAcrossMachinesWithoutTheRanksHelp) {
  const WaitingJob job(scene("--machines 2 --ranks-per-machine 2 --allow-stopped on", "cycle"), 4);
  job.status_with(R"("kind":"cycle")");
  for (const pid_t rank : job.family("waiting_ranks")) ::kill(rank, SIGSTOP);

  Json status = job.status_with(R"("kind":"cycle")");
  EXPECT_EQ(status["findings"][0]["ranks"], Json({0, 1, 2, 3}));
  Json send = status["operations"][1];
  EXPECT_GE(send["age_ms"], 1000);
  send.erase("age_ms");
  EXPECT_EQ(send, Json::parse(R"({"rank":1, "operation":"send", "peer":2, "bytes":1048576,
    "protocol":"pull", "waits_for":"receive", "label":"tag 7", "context":0, "tag":7, "ignore":0})"));
  EXPECT_THAT(job.status(), ContainsRegex("rank 3 +send to rank 0 +tag 7 +1 MB +pull .* receive"));
  EXPECT_THAT(job.status({"--rank", "0"}),
              AllOf(HasSubstr("operations: 4, with 2 listed for rank 0"),
                    Not(HasSubstr("  send to rank 2"))));
  for (const pid_t rank : job.family("waiting_ranks")) ::kill(rank, SIGCONT);
}

TEST(Status, PointsOutATagMismatch) {
  const WaitingJob job(scene("--machines 2", "mismatch"), 2);
  Json status = job.status_with("tag_mismatch");
  EXPECT_THAT(status["findings"][0]["text"].get<std::string>(),
              ContainsRegex("rank 1 .* tag 7 from rank 0.* tag 8"));
  EXPECT_GE(status["ranks"][1]["unexpected_bytes"], 100);
}

TEST(Status, NamesTheRankThatHoldsUpABarrier) {
  const WaitingJob job(scene("--machines 2 --ranks-per-machine 3", "straggler"), 6);
  const Json status = job.status_with("holds up ranks 0, 2-5");
  EXPECT_EQ(status["findings"].size(), 1);
  EXPECT_EQ(status["findings"][0]["ranks"], Json::array({1}));
  EXPECT_THAT(job.status(), HasSubstr("It has not entered the barrier in context 0."));
}

TEST(Status, NamesACollectiveAndAllWhoHaveNotEnteredIt) {
  const WaitingJob job(scene("--machines 2 --ranks-per-machine 3", "absentees"), 6);
  const Json status = job.status_with(
      "The allreduce in context 0 has been entered by ranks 0-2, 5, but not by ranks 3-4.");
  EXPECT_EQ(status["findings"][0]["kind"], "collective");
}

void expect_more_work_at_rank_2(const Words& words) {
  const WaitingJob job(words, 4);
  Json status;
  // The agents take their first measurements at different times.
  ASSERT_TRUE(eventually([&] {
    status = job.status_with(R"({"cause":"more_work","machine":1,"ranks":[2],)");
    return status["ranks"][0].contains("waiting");
  }));
  EXPECT_GT(status["ranks"][0]["waiting"], status["ranks"][2]["waiting"]);
  EXPECT_THAT(job.status(), HasSubstr("The others wait for rank 2 on machine 1"));
}

TEST(Status, NamesARankWithMoreWork) {
  expect_more_work_at_rank_2(scene("--machines 2 --ranks-per-machine 2", "uneven"));
}

TEST(Status, NamesARankWithMoreWorkAmongEngines) {
  Words words = scene("--machines 2 --ranks-per-machine 2", "uneven");
  words.insert(words.begin(), {"/usr/bin/env", "ORRERY_ENGINES=2"});
  expect_more_work_at_rank_2(words);
}

TEST(Status, NamesAnMpiRankWithMoreWork) {
  if (SANITIZED) GTEST_SKIP() << "Open MPI can't load a sanitized provider";
  expect_more_work_at_rank_2(orrery_run_over_provider("--machines 2 --ranks-per-machine 2",
                                                      {WAITING_MPI_RANKS, "uneven"}));
}

TEST(Status, SeesAnotherProgramTakeARanksCore) {
  const int core = ::sched_getcpu();
  const WaitingJob job(scene("", "computing"), 1);
  ASSERT_TRUE(confine(job.family("waiting_ranks").at(0), core));
  // The kernel may share a core out by sessions, and a thread here would share with other tests.
  const WaitingJob rival(scene("", "computing"), 1);
  ASSERT_TRUE(confine(rival.family("waiting_ranks").at(0), core));
  EXPECT_TRUE(eventually(
      [&] { return Json::parse(job.status({"--json"}))["ranks"][0].value("stolen", 0.0) > 0.3; }));
}

TEST(Status, ListsLostPeers) {
  const WaitingJob job(scene("--machines 2 --on-failure continue", "loss"), 2);
  EXPECT_EQ(job.status_with("peer_died")["ranks"][1]["state"], "dead");
  EXPECT_THAT(job.status(), ContainsRegex("rank 1 +lost to rank 0 +peer_died +not acknowledged"));
}

TEST(Status, ReportsAFrozenAgentAndStillShowsTheOthers) {
  const WaitingJob job(scene("--machines 2 --on-failure continue", "mismatch"), 2);
  const pid_t agent = job.status_with("tag_mismatch")["machines"][0]["agent_process"];
  // With its rank awake, the agent would soon be ended and replaced.
  const pid_t rank = job.status_with("")["ranks"][0]["process"];
  for (const pid_t process : {rank, agent}) ::kill(process, SIGSTOP);
  EXPECT_THAT(job.status(), AllOf(HasSubstr("No answer from machine 0, with rank 0"),
                                  HasSubstr("rank 1 running")));
  for (const pid_t process : {rank, agent}) ::kill(process, SIGCONT);
}

TEST(Status, AStoppedRankShowsItsReceiveAndTheMessageThatItHasNotRead) {
  const WaitingJob job(scene("--machines 2", "stopped"), 2, {{"ORRERY_ALLOW_STOPPED", "on"}});
  const Json status = job.status_with("tag_mismatch");
  EXPECT_EQ(status["ranks"][1]["operations"], 1);
  EXPECT_EQ(status["operations"].back()["tag"], 7);
  EXPECT_EQ(status["messages"].back()["tag"], 8);
  const pid_t stopped = status["ranks"][1]["process"];
  ASSERT_GT(stopped, 0);
  ::kill(stopped, SIGKILL);
}

TEST(Status, AMillionEnvelopesAreCountedInLittleMemory) {
  if (SANITIZED) GTEST_SKIP() << "the sanitizers' own memory would be measured";
  const WaitingJob job(scene("--machines 2", "flood"), 2);
  const Json status = job.status_with(R"("messages":1000000)");
  EXPECT_LT(status["messages"].size(), 10'000);
  const pid_t agent = status["machines"][0]["agent_process"];
  const std::uint64_t before = peak_kibibytes_of(agent);
  EXPECT_LT(lines_of(job.status()).size(), 20);
  EXPECT_LT(peak_kibibytes_of(agent) - before, 4096);
}

TEST(Status, FromElsewhereItTakesTheSecret) {
  const Variables secret{{"ORRERY_SECRET", "open sesame"}};
  const WaitingJob job(scene("--machines 2", "mismatch"), 2, secret);
  const Words words{"status", "--agent", job.status_with("tag_mismatch")["machines"][1]["address"]};
  EXPECT_THAT(said_by(words, 0, secret), HasSubstr("Likely tag mismatch"));
  EXPECT_THAT(said_by(words, 1, {{"ORRERY_SECRET", "open barley"}}), HasSubstr("secret"));
}

TEST(Status, AnotherUserFindsNothing) {
  if (::geteuid() != 0) GTEST_SKIP() << "only root can become another user";
  const WaitingJob job(scene("", "straggler"), 1);
  const std::string name = job.status_with("")["job"];
  // The build's folder may be closed to others, but an open descriptor is not.
  Command stranger(
      shell("exec setpriv --reuid 65534 /proc/self/fd/3 status " + name + " 3< " ORRERY_COMMAND));
  EXPECT_EQ(stranger.wait(), 1);
  EXPECT_THAT(stranger.errors(),
              AllOf(ContainsRegex("no job|none of your"), Not(HasSubstr("  " + name))));
}

TEST(Status, SeveralJobsAreListedAndChosenByName) {
  const WaitingJob first(scene("", "straggler"), 1);
  const WaitingJob second(scene("", "straggler"), 1);
  const std::string name = second.status_with("")["job"];
  EXPECT_THAT(said_by({"status"}, 1), ContainsRegex(name + " +agent [0-9]+ +orrery run"));
  EXPECT_THAT(said_by({"status", name.substr(0, 8)}), HasSubstr("Job " + name));
}

TEST(Status, WatchesUntilTheJobEnds) {
  std::optional<WaitingJob> job(std::in_place, scene("", "straggler"), 1);
  Command watcher(orrery(
      {"status", std::to_string(job->process()), "--watch", "--json", "--interval", "0.05"}));
  watcher.await(R"(("findings"))", 3);
  job.reset();
  EXPECT_EQ(watcher.wait(), 0);
  for (const std::string& line : lines_of(watcher.output())) EXPECT_TRUE(Json::accept(line));
}

TEST(Status, SpeaksOfMpiRanksTagsAndCommunicators) {
  if (SANITIZED) GTEST_SKIP() << "Open MPI can't load a sanitized provider";
  const WaitingJob job(
      orrery_run_over_provider("--machines 2 --ranks-per-machine 2", {WAITING_MPI_RANKS}), 4);
  job.status_with("tag_mismatch");
  job.status_with(R"("kind":"cycle")");
  EXPECT_THAT(job.status(),
              AllOf(HasSubstr("; ranks 0-3 running\n"), HasSubstr("Cycle of waits among ranks 2-3"),
                    ContainsRegex("rank 1 has waited .* for tag 7 in communicator 3 from rank 0, "
                                  ".* with tag 8 in communicator 3"),
                    HasSubstr("The barrier in communicator 0 has been entered by rank 0"),
                    Not(HasSubstr("context"))));
}

}  // namespace
}  // namespace orrery::test
