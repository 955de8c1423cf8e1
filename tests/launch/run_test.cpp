// `orrery run` on one host: what ranks see, their output, signals, and cleaning up.
#include <csignal>
#include <fstream>
#include <thread>

#include "base/time.hpp"
#include "launch/command.hpp"
#include "launch/layout.hpp"

namespace orrery::test {
namespace {

using testing::Each;
using testing::HasSubstr;
using testing::Not;
using testing::SizeIs;
using testing::StartsWith;
using testing::UnorderedElementsAre;

constexpr const char* two_by_two = "--machines 2 --ranks-per-machine 2";

char state_of(pid_t process) {
  return find_all(read_file(fmt::format("/proc/{}/status", process)), R"(State:\s(.))").at(0)[0];
}

TEST(Run, RanksSeeTheirPlace) {
  Command job(orrery_run(two_by_two, shell("echo $ORRERY_RANK $ORRERY_SIZE $ORRERY_MACHINE")));
  EXPECT_EQ(job.wait(), 0);
  EXPECT_THAT(lines_of(job.output()), UnorderedElementsAre("0 4 0", "1 4 0", "2 4 1", "3 4 1"));
  EXPECT_EQ(job.errors(), "");
}

TEST(Run, EachSimulatedMachineIsASessionAndSoHasItsOwnShareOfABusyHost) {
  Command job(orrery_run("--machines 2", shell("cut -d ' ' -f 6 /proc/$$/stat")));
  EXPECT_EQ(job.wait(), 0);
  const Words sessions = lines_of(job.output());
  ASSERT_THAT(sessions, SizeIs(2));
  EXPECT_NE(sessions[0], sessions[1]);
}

TEST(Run, NativeRanksFormOneJob) {
  Command job(orrery_run("--machines 3 --ranks-per-machine 2", {NATIVE_RANKS, "sum"}));
  EXPECT_EQ(job.wait(), 0);
  EXPECT_THAT(
      find_all(job.output(), R"(rank (\d of 6 on machine \d) of 3, sum 15)"),
      UnorderedElementsAre("0 of 6 on machine 0", "1 of 6 on machine 0", "2 of 6 on machine 1",
                           "3 of 6 on machine 1", "4 of 6 on machine 2", "5 of 6 on machine 2"));
}

TEST(Run, ArgumentsArriveUntouched) {
  Command job(orrery_run("", {"printf", "<%s>", "[a,b]", "", "--", "--machines"}));
  EXPECT_EQ(job.wait(), 0);
  EXPECT_EQ(job.output(), "<[a,b]><><--><--machines>");
}

TEST(Run, ATimeMustBeANumber) {
  for (const char* options : {"--grace nan", "--meet-timeout NaN"}) {
    Command job(orrery_run(options, {"true"}));
    EXPECT_EQ(job.wait(), 2);
    EXPECT_THAT(job.errors(), HasSubstr("is not a number"));
  }
}

TEST(Run, OnlyRankZeroGetsTheInput) {
  Command job(orrery_run(two_by_two, shell("echo $ORRERY_RANK:$(cat)")), {}, "typed");
  EXPECT_EQ(job.wait(), 0);
  EXPECT_THAT(lines_of(job.output()), UnorderedElementsAre("0:typed", "1:", "2:", "3:"));
}

TEST(Run, LongLinesWrittenInPiecesAreNeverMixed) {
  const std::string script = R"(for line in $(seq 20); do
    head -c 100000 /dev/zero | tr '\0' $ORRERY_RANK; echo; done)";
  Words piped = shell(R"("$@" | cat)");
  piped.emplace_back("sh");
  for (const auto& word : orrery_run(two_by_two, shell(script))) piped.push_back(word);
  Command job(piped);
  EXPECT_EQ(job.wait(), 0);
  const Words lines = lines_of(job.output());
  EXPECT_EQ(lines.size(), 80U);
  for (const std::string& line : lines) ASSERT_TRUE(line == std::string(100000, line[0]));
}

TEST(Run, ACarriageReturnEndsNoLineInAFile) {
  const Scratch scratch;
  // Rank 1 prints only once the launcher has had to read the first part of rank 0's line.
  const std::string script = R"(cd "$0"; await() { until [ -e $1 ]; do sleep 0.01; done; }
    if [ $ORRERY_RANK = 0 ]; then
      printf 'begun\r'; head -c 200000 /dev/zero | tr '\0' .; touch begun; await go; echo ended
    else await begun; echo between; fi)";
  Command job(orrery_run("--ranks-per-machine 2", {"sh", "-c", script, scratch / ""}));
  job.await("(between)");
  std::ofstream(scratch / "go").flush();
  EXPECT_EQ(job.wait(), 0);
  EXPECT_TRUE(job.output() == "between\nbegun\r" + std::string(200000, '.') + "ended\n");

  Command last(orrery_run("--ranks-per-machine 2", {"printf", "last\r"}));
  EXPECT_EQ(last.wait(), 0);
  EXPECT_EQ(last.output(), "last\r\nlast\r");
}

TEST(Run, AReaderThatLeavesEndsTheJob) {
  Command job(shell(fmt::format("{} run -- yes | head -n 1", ORRERY_COMMAND)));
  EXPECT_EQ(job.wait(), 0);
  EXPECT_THAT(job.errors(), HasSubstr("SIGPIPE"));
}

TEST(Run, LastLinesStayApartAndALoneRanksBytesStayAsTheyAre) {
  Command job(orrery_run(two_by_two, shell("printf $ORRERY_RANK")));
  EXPECT_EQ(job.wait(), 0);
  EXPECT_THAT(lines_of(job.output()), UnorderedElementsAre("0", "1", "2", "3"));
  Command lone(orrery_run("", shell("head -c 3000000 /dev/zero")));
  EXPECT_EQ(lone.wait(), 0);
  EXPECT_TRUE(lone.output() == std::string(3000000, '\0'));
}

TEST(Run, OutputThatCannotBeWrittenFailsTheJobUnderEveryPolicy) {
  for (const char* policy : {"stop", "continue", "restart"}) {
    Command job(shell(fmt::format("{} run --on-failure {} -- printf result > /dev/full",
                                  ORRERY_COMMAND, policy)));
    EXPECT_EQ(job.wait(), 1) << policy;
    EXPECT_THAT(job.errors(), HasSubstr("cannot write the output of rank 0: No space left"));
  }
}

TEST(Run, AStalledReaderHoldsUpNoStopAndMissesNothing) {
  const Scratch scratch;
  Command job(
      shell(fmt::format(R"((dd if=/dev/zero of=/dev/stdout bs=4096 oflag=nonblock 2> /dev/null
    {} run -- sh -c 'seq 1000; exit 42') | (until [ -e {} ]; do sleep 0.02; done; wc -l))",
                        ORRERY_COMMAND, scratch / "go")));
  job.await("exited with status 42");
  std::ofstream{scratch / "go"};
  job.wait();
  EXPECT_EQ(job.output(), "1000\n");
}

TEST(Run, ARankIsPinnedToOneCoreAndToldTheSpareOnes) {
  const auto topology = launch::discover_topology().cores;
  if (topology.size() < 2) GTEST_SKIP() << "needs two cores";
  Command job(orrery_run("--bind core --cores-per-machine 2",
                         shell("echo $(nproc) $ORRERY_RANK_CORES $ORRERY_SPARE_CORES")));
  EXPECT_EQ(job.wait(), 0);
  EXPECT_EQ(job.output(),
            fmt::format("{} {} {}\n", topology[0].threads.size(),
                        fmt::join(topology[0].threads, ","), fmt::join(topology[1].threads, ",")));
}

TEST(Run, AProgramThatCannotRunIsNamedOnce) {
  Command missing(orrery_run(two_by_two, {"no-such-program"}));
  EXPECT_EQ(missing.wait(), 127);
  EXPECT_EQ(missing.errors(), "orrery: cannot run no-such-program: No such file or directory\n");
  EXPECT_EQ(Command(orrery_run(two_by_two, {"/etc/passwd"})).wait(), 126);

  const Scratch scratch;
  Command(shell(fmt::format("echo '#!/no/interpreter' > {0}; chmod +x {0}", scratch / "a"))).wait();
  Command broken(orrery_run(two_by_two, {scratch / "a"}));
  EXPECT_EQ(broken.wait(), 126);
  EXPECT_THAT(lines_of(broken.errors()), SizeIs(1));
}

TEST(Run, BadOptionsAndSettingsAreExplained) {
  const std::map<std::string, std::string> cases{
      {"--machines 0", "--machines"},
      {"--on-failure shrug", "--on-failure"},
      {"--machine-index 1", "--meet"},
      {"--machines 2 --machine-index 2 --meet localhost:1", "from 0 to 1"},
      {"--machine-index 65537 --rejoin localhost:1", "--machine-index must be"},
      {"--machine-index 0 --meet localhost:1", "ORRERY_SECRET"},
      {"--bind core --cores-per-machine 100000", "cores"}};
  for (const auto& [options, hint] : cases) {
    Command job(orrery_run(options, {"true"}));
    EXPECT_EQ(job.wait(), 2) << options;
    EXPECT_THAT(job.errors(), HasSubstr(hint));
  }
  Command job(orrery_run("", {"true"}), {{"ORRERY_PINNED_BYTES", "plenty"}});
  EXPECT_EQ(job.wait(), 2);
  EXPECT_THAT(job.errors(), HasSubstr("ORRERY_PINNED_BYTES=plenty"));
}

TEST(Run, AOneHostJobStaysOnLoopbackAndKeepsItsSecret) {
  Command job(orrery_run("--machines 2 -v", shell("echo secret=$ORRERY_SECRET; exec sleep 600")));
  const std::string secret = job.await(R"(secret=(\w{32})\n)", 2)[0];
  EXPECT_THAT(job.await(R"(agent of machine \d is process \d+ at (.*))", 2),
              Each(StartsWith("127.0.0.1:")));
  EXPECT_THAT(job.errors(), Not(HasSubstr(secret)));
  for (const pid_t process : job.family()) {
    EXPECT_THAT(read_file(fmt::format("/proc/{}/cmdline", process)), Not(HasSubstr(secret)));
  }
}

TEST(Run, SignalsReachEveryRank) {
  Command job(orrery_run(two_by_two, shell(R"(trap 'echo got USR1' USR1
    trap 'echo got INT; exit 0' INT; echo ready; while :; do sleep 0.05; done)")));
  job.await("ready", 4);
  ::kill(job.process(), SIGUSR1);
  job.await("got USR1", 4);
  ::kill(job.process(), SIGINT);
  EXPECT_EQ(job.wait(), 128 + SIGINT);
  EXPECT_THAT(find_all(job.output(), "got INT"), SizeIs(4));
}

TEST(Run, RanksThatIgnoreTheRequestToEndAreKilled) {
  Command job(orrery_run("--machines 2 --grace 0.1", shell("trap '' TERM; echo ready; sleep 600")));
  job.await("ready", 2);
  ::kill(job.process(), SIGTERM);
  EXPECT_EQ(job.wait(), 128 + SIGTERM);
}

TEST(Run, ASecondSignalEndsTheGrace) {
  Command job(
      orrery_run("--machines 2 --grace 600",
                 shell("trap 'echo asked' TERM; echo ready; while :; do sleep 0.05; done")));
  job.await("ready", 2);
  ::kill(job.process(), SIGTERM);
  job.await("asked", 2);
  std::this_thread::sleep_for(200ms);
  ::kill(job.process(), SIGTERM);
  EXPECT_EQ(job.wait(), 128 + SIGTERM);
}

TEST(Run, ASignalToEveryProcessLeavesWrappedRanksTheirGraceAndTheirAgents) {
  for (const std::string policy : {"stop", "restart"}) {
    Command job(orrery_run("--machines 2 --grace 30 --pmix off --on-failure " + policy,
                           shell(fmt::format("{} save; true", NATIVE_RANKS))));
    job.await("ready", 2);
    // The wrappers go first, before the launcher knows of the signal. It passes that on to the
    // rest.
    for (const char* name : {"sh", "orrery-agent", "orrery-machine", "orrery-job", "orrery"}) {
      for (const pid_t process : job.family(name)) ::kill(process, SIGTERM);
    }
    EXPECT_EQ(job.wait(), 128 + SIGTERM);
    EXPECT_THAT(find_all(job.output(), "saved"), SizeIs(2)) << policy;
  }
}

TEST(Run, SuspendingTheLauncherSuspendsRanksAndAgents) {
  Command job(orrery_run("-v", {"sleep", "600"}));
  const Words processes = job.await(R"(is process (\d+))", 2);
  for (const int number : {SIGTSTP, SIGCONT}) {
    ::kill(job.process(), number);
    for (const auto& process : {processes[0], processes[1], std::to_string(job.process())}) {
      EXPECT_TRUE(
          eventually([&] { return (state_of(std::stoi(process)) == 'T') == (number == SIGTSTP); }));
    }
  }
}

TEST(Run, OutputArrivesThroughAFilterThatOutlivesItsRank) {
  Command job(orrery_run("--machines 2 --grace 60",
                         {"bash", "-c", "exec > >(sleep 1; cat); echo last words"}));
  EXPECT_EQ(job.wait(), 0);
  EXPECT_EQ(job.output(), "last words\nlast words\n");
}

TEST(Run, AProcessThatHoldsAFinishedRanksOutputIsWaitedForOnlyForTheGrace) {
  for (const char* script : {"sleep 600 &", "while sleep 0.01; do echo more; done &"}) {
    Command job(orrery_run("--grace 0.3", shell(script)));
    EXPECT_EQ(job.wait(), 0);
    EXPECT_THAT(job.errors(), HasSubstr("rank 0 has left a process that holds its output"));
  }
}

TEST(Run, AFinishedJobTakesItsDaemonsAndFilesAlong) {
  Command job(orrery_run("", shell("setsid sleep 600 & echo $PMIX_SERVER_TMPDIR")));
  EXPECT_EQ(job.wait(), 0);
  EXPECT_THAT(job.family(), testing::IsEmpty());
  EXPECT_FALSE(exists(std::filesystem::path(lines_of(job.output()).at(0)).parent_path()));
}

/// The parameter names the launcher's process that gets SIGKILL.
class Killed : public testing::TestWithParam<std::string> {};

TEST_P(Killed, NothingIsLeftBehind) {
  Command job(orrery_run(
      two_by_two, shell("setsid sh -c 'sleep 600 & echo in $PMIX_SERVER_TMPDIR; wait' & wait")));
  const auto folder = std::filesystem::path(job.await("in (/.*)\n", 4)[0]).parent_path();
  ASSERT_TRUE(exists(folder));
  ::kill(GetParam() == "group" ? -job.process() : job.family(GetParam()).at(0), SIGKILL);
  EXPECT_NE(job.wait(), 0);
  EXPECT_TRUE(eventually([&] { return job.family().empty(); }));
  EXPECT_FALSE(exists(folder));
}

INSTANTIATE_TEST_SUITE_P(Run, Killed,
                         testing::Values("orrery", "group", "orrery-job", "orrery-machine"));

}  // namespace
}  // namespace orrery::test
