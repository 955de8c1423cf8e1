// MPI's windows in real jobs, beside Open MPI's own messages and beside Orrery's.
#include <csignal>

#include "launch/command.hpp"
#include "mpi/osc/gate.hpp"

namespace orrery::test {
namespace {

using testing::HasSubstr;
using testing::Not;
using testing::SizeIs;

constexpr const char* two_by_two = "--machines 2 --ranks-per-machine 2";

/// The parameter is whether messages go over Orrery too.
struct MpiWindows : testing::TestWithParam<bool> {
  static Words run(const std::string& options, const Words& program) {
    return GetParam() ? orrery_run_over_provider(options, program)
                      : orrery_run_on_open_mpi(options, program);
  }

  static void expect_done(const std::string& options, std::size_t ranks, const Words& program) {
    Command job(run(options, program));
    EXPECT_EQ(job.wait(), 0);
    EXPECT_THAT(find_all(job.output(), "(done)"), SizeIs(ranks));
  }

  static void expect_survival(const std::string& layout, const std::string& fault,
                              const std::string& flavor) {
    constexpr std::size_t survivors = 5;
    Command job(run(layout + " --on-failure continue", {WINDOW_SURVIVORS, fault, flavor}),
                {{"ORRERY_ALLOW_STOPPED", "off"}});
    const double fault_at = std::stod(job.await(R"(victim \d+ at (\S+)\n)").at(0));
    for (const std::string& time : job.await(R"(failed at (\S+)\n)", survivors)) {
      EXPECT_LT(std::stod(time) - fault_at, 5);
    }
    job.await("(done)", survivors);
    if (fault == "stop") {
      ::kill(std::stoi(job.await(R"(victim (\d+) at)").at(0)), SIGCONT);
      job.await("(done)", survivors + 1);
    }
    EXPECT_THAT(job.output(), Not(HasSubstr("wrong")));
    ::kill(job.process(), SIGTERM);
    job.wait();
  }
};

TEST_P(MpiWindows, RandomProgramsMatchTheirModel) {
  expect_done(two_by_two, 4, {WINDOW_RANDOM, "1", "12"});
  expect_done("--ranks-per-machine 3", 3, {WINDOW_RANDOM, "2", "12"});
}

TEST_P(MpiWindows, LocksExcludeAndNeverDeadlock) {
  expect_done("--machines 2 --ranks-per-machine 4", 8, {WINDOW_CORNERS, "audits", "overtaking"});
}

TEST_P(MpiWindows, NorDoTheyInBatches) {
  expect_done("--machines 3 --ranks-per-machine 4", 12, {WINDOW_CORNERS, "audits", "leftovers"});
}

TEST_P(MpiWindows, ABatchHoldsItsLocksAsLongAsItsLiveMembersDo) {
  for (const Words& fault : {Words{"stop", "0"}, Words{"kill", "0"}, Words{"kill", "11"}}) {
    Command job(run("--machines 3 --ranks-per-machine 4 --on-failure continue",
                    {WINDOW_BATCHES, fault[0], fault[1]}),
                {{"ORRERY_ALLOW_STOPPED", "on"}});
    job.await("(done)", fault[0] == "stop" ? 12 : 11);
    EXPECT_THAT(job.output(), Not(HasSubstr("wrong")));
    ::kill(job.process(), SIGTERM);
    job.wait();
  }
}

TEST_P(MpiWindows, CornersFollowTheStandard) {
  expect_done("--machines 2 --ranks-per-machine 3", 6,
              {WINDOW_CORNERS, "no_calls", "pairs", "signs", "shared", "mistakes", "leftovers"});
}

TEST_P(MpiWindows, LongAccessesEndWithTheirEpochs) {
  expect_done(two_by_two, 4, {WINDOW_CORNERS, "long_accesses"});
}

TEST_P(MpiWindows, AFailedStoreFailsTheEpochAtItsTarget) {
  expect_done("--machines 3 --on-failure continue", 3, {WINDOW_CORNERS, "failed_stores"});
}

TEST_P(MpiWindows, AnAccumulateRoundsAsItsOriginDoes) {
  expect_done("--machines 3", 3, {WINDOW_CORNERS, "rounding"});
}

TEST_P(MpiWindows, ThreadsShareThem) {
  expect_done("--machines 3", 3, {WINDOW_CORNERS, "threads"});
}

TEST_P(MpiWindows, AProgramMayJoinByItself) {
  expect_done(two_by_two, 4, {WINDOW_JOINS, "own_join"});
}

TEST_P(MpiWindows, AProgramMayClearItsEnvironment) {
  expect_done(two_by_two, 4, {WINDOW_CORNERS, "cleared_environment"});
}

TEST_P(MpiWindows, AKilledRankFailsEveryCallThatNeedsIt) {
  expect_survival("--ranks-per-machine 6", "kill", "shared");
}

TEST_P(MpiWindows, SoDoesAStoppedOne) {
  expect_survival("--machines 3 --ranks-per-machine 2", "stop", "allocated");
}

TEST_P(MpiWindows, SoDoesAStoppedNeighbour) {
  expect_survival("--ranks-per-machine 6", "stop", "allocated");
}

TEST_P(MpiWindows, AccumulatesFromNearAndFarAreAtomicTogether) {
  expect_done("--machines 2 --ranks-per-machine 3", 6, {WINDOW_NEIGHBOURS, "contend"});
}

TEST_P(MpiWindows, NeighboursExcludeEachOtherToo) {
  expect_done("--ranks-per-machine 4", 4, {WINDOW_CORNERS, "audits", "overtaking", "threads"});
}

TEST_P(MpiWindows, LongAccessesOutlastANeighboursFullRing) {
  expect_done("--ranks-per-machine 2", 2, {WINDOW_NEIGHBOURS, "fill_ring"});
}

TEST_P(MpiWindows, ARankThatIsLostWithinAnAccessStoresNothingWhenItWakes) {
  if (!mpi::osc::Gate::is_possible()) GTEST_SKIP() << "All accesses are records here.";
  Command job(run("--ranks-per-machine 8 --on-failure continue", {WINDOW_NEIGHBOURS, "store_late"}),
              {{"ORRERY_ALLOW_STOPPED", "off"}});
  job.wait();
  EXPECT_THAT(find_all(job.output(), "(done)"), SizeIs(8));
}

#ifdef WINDOW_FORTRAN
TEST_P(MpiWindows, FortranProgramsWork) {
  expect_done(two_by_two, 4, {WINDOW_FORTRAN, "500"});
}
#endif

INSTANTIATE_TEST_SUITE_P(, MpiWindows, testing::Bool(),
                         [](const auto& test) { return test.param ? "OverOrrery" : "OnOpenMpi"; });

TEST(MpiWindowsOverOrrery, ShareTheirLossesWithTheMessages) {
  for (const char* endpoint : {"messages", "windows"}) {
    Command job(orrery_run_over_provider("--ranks-per-machine 3 --on-failure continue",
                                         {WINDOW_VERDICTS, endpoint}));
    EXPECT_EQ(job.wait(), 0);
    EXPECT_THAT(find_all(job.output(), "(done)"), SizeIs(3));
  }
}

TEST(MpiWindowsOnOpenMpi, WaitForAStoppedRankAsOpenMpiDoes) {
  Command job(orrery_run_on_open_mpi(two_by_two, {WINDOW_CORNERS, "long_stop"}));
  EXPECT_EQ(job.wait(), 0);
  EXPECT_THAT(find_all(job.output(), "(done)"), SizeIs(4));
}

TEST(MpiWindowsOnOpenMpi, DoSoBehindAScriptToo) {
  Command job(orrery_run_on_open_mpi(two_by_two, shell(WINDOW_CORNERS " long_stop; exit $?")));
  EXPECT_EQ(job.wait(), 0);
  EXPECT_THAT(find_all(job.output(), "(done)"), SizeIs(4));
}

TEST(MpiWindowsOnOpenMpi, AStopThatIsOverSpoilsNoFirstWindow) {
  Command job(orrery_run_on_open_mpi(std::string(two_by_two) + " --on-failure continue",
                                     {WINDOW_CORNERS, "early_stop"}),
              {{"ORRERY_ALLOW_STOPPED", "off"}});
  EXPECT_EQ(job.wait(), 0);
  EXPECT_THAT(find_all(job.output(), "(done)"), SizeIs(4));
}

#ifdef OTHER_VERSION
/// The launcher takes any library whose name begins like Open MPI's for the program's MPI.
TEST(AnotherOpenMpi, RunsWithoutTheComponentsAndTheLauncherSaysSo) {
  const Scratch folder;
  std::filesystem::copy_file(OTHER_VERSION, folder / "libmpi.so.0");
  const Words script =
      shell("echo $OMPI_MCA_pml/$OMPI_MCA_opal_mca_base_component_path/; exec " MPI_RANKS);
  for (const Words& program : {Words{MPI_RANKS}, script}) {
    Command job(orrery_run(two_by_two, program), {{"LD_PRELOAD", folder / "libmpi.so.0"}});
    EXPECT_EQ(job.wait(), 0);
    EXPECT_THAT(job.errors(), HasSubstr("this program uses 4.1.99. So MPI runs on Open MPI's own"));
    EXPECT_THAT(job.output(), HasSubstr(program == script ? "ob1//" : "sum 6"));

    Command insistent(orrery_run_over_provider(two_by_two, program),
                      {{"LD_PRELOAD", folder / "libmpi.so.0"}});
    EXPECT_NE(insistent.wait(), 0);
    EXPECT_THAT(insistent.errors(), testing::ContainsRegex("is not possible: .* uses 4.1.99"));
  }
}

TEST(AnotherOpenMpi, ThatTheLauncherCannotSeeIsDeclinedByTheComponents) {
  const std::string hidden = "LD_PRELOAD=" OTHER_VERSION " exec ";
  Command plain(orrery_run(two_by_two, shell(hidden + MPI_RANKS)));
  EXPECT_EQ(plain.wait(), 0);
  Command with_windows(orrery_run("", shell(hidden + WINDOW_RANDOM " 1 1")));
  EXPECT_NE(with_windows.wait(), 0);
  EXPECT_THAT(with_windows.errors(), HasSubstr("this is Open MPI 4.1.99"));
  Command over_orrery(orrery_run_over_provider("", shell(hidden + MPI_RANKS)));
  EXPECT_NE(over_orrery.wait(), 0);
  EXPECT_THAT(over_orrery.errors(), HasSubstr("this is Open MPI 4.1.99"));
}

TEST(AnotherOpenMpi, FailsUnderMpirunIfOrreryIsAskedFor) {
  Command job(
      shell("exec mpirun.openmpi --allow-run-as-root --bind-to none -n 1 env "
            "OMPI_MCA_opal_mca_base_component_path=" COMPONENT_FOLDER ":SYSTEM_DEFAULT "
            "LD_PRELOAD=" OTHER_VERSION " " MPI_RANKS));
  EXPECT_NE(job.wait(), 0);
  EXPECT_THAT(job.output(), testing::Not(HasSubstr("sum")));
  EXPECT_THAT(job.errors(), HasSubstr("this is Open MPI 4.1.99"));
}
#endif

}  // namespace
}  // namespace orrery::test
