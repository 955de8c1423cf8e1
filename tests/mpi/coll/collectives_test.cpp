// MPI's collectives against a plain reference, in real jobs and on both transports.
#include "launch/command.hpp"

namespace orrery::test {
namespace {

struct MpiCollectives : testing::TestWithParam<std::string> {
  static void expect_right(int machines, int ranks_per_machine, Words arguments) {
    arguments.insert(arguments.begin(), MPI_COLLECTIVES);
    Command job(orrery_run(fmt::format("--mpi-transport {} --machines {} --ranks-per-machine {}",
                                       GetParam(), machines, ranks_per_machine),
                           arguments),
                {{"OMPI_MCA_mpi_yield_when_idle", "1"}});
    EXPECT_EQ(job.wait(), 0);
    EXPECT_THAT(find_all(job.output(), "(done)"), testing::SizeIs(machines * ranks_per_machine));
  }
};

TEST_P(MpiCollectives, RandomCallsOnFiveRanksAreRight) {
  expect_right(1, 5, {"1", "400", "1"});
}

TEST_P(MpiCollectives, SoAreThoseBetweenMachines) {
  expect_right(2, 2, {"2", "400", "1"});
}

TEST_P(MpiCollectives, SoAreThoseOfThreads) {
  expect_right(3, 1, {"3", "60", "3"});
}

/// Open MPI changes its algorithms at 16 ranks.
TEST_P(MpiCollectives, SoAreAllToAllsOfManyRanks) {
  expect_right(1, 17, {"4", "16", "1", "alltoall"});
}

TEST_P(MpiCollectives, SoAreScatteredReductionsOfManyRanks) {
  expect_right(1, 7, {"5", "48", "1", "reduce_scatter"});
}

TEST(MpiCollectivesOverOrrery, LongBlocksAndOnesThatDoNotFitAreHandled) {
  Command job(orrery_run_over_provider("--machines 2 --ranks-per-machine 2", {MPI_LENGTHS}));
  EXPECT_EQ(job.wait(), 0);
  EXPECT_THAT(find_all(job.output(), "(done)"), testing::SizeIs(4));
}

TEST(MpiCollectivesOverOrrery, AMemberThatFailsByItselfFailsThemAtAll) {
  Command job(orrery_run_over_provider("--machines 2 --ranks-per-machine 2", {MPI_DESERTERS}));
  EXPECT_EQ(job.wait(), 0);
  EXPECT_THAT(find_all(job.output(), "(done)"), testing::SizeIs(4));
}

TEST(MpiCollectivesOnOpenMpi, ABlockingCallThatOneMemberIsRefusedFailsThemAtAll) {
  Command job(orrery_run("--mpi-transport open-mpi --machines 2 --ranks-per-machine 2",
                         {MPI_DESERTERS, "refusals"}),
              {{"OMPI_MCA_mpi_yield_when_idle", "1"}});
  EXPECT_EQ(job.wait(), 0);
  EXPECT_THAT(find_all(job.output(), "(done)"), testing::SizeIs(4));
}

INSTANTIATE_TEST_SUITE_P(, MpiCollectives, testing::Values("orrery", "open-mpi"),
                         [](const auto& test) { return test.index == 0 ? "orrery" : "open_mpi"; });

}  // namespace
}  // namespace orrery::test
