// MPI's messages over Orrery, in real jobs.
#include <csignal>

#include "launch/command.hpp"

namespace orrery::test {
namespace {

using testing::SizeIs;
using testing::Values;

constexpr const char* two_by_two = "--machines 2 --ranks-per-machine 2";

void expect_done(const std::string& options, std::size_t ranks, const Words& program) {
  Command job(orrery_run_over_provider(options, program));
  EXPECT_EQ(job.wait(), 0);
  EXPECT_THAT(find_all(job.output(), "(done)"), SizeIs(ranks));
}

#ifdef MPI_4_CALLS
TEST(MpiMessages, TheCallsOfMpi4WorkOrAreRefused) {
  expect_done(two_by_two, 4, {MPI_4_CALLS});
}
#endif

struct MpiCorner : testing::TestWithParam<const char*> {};

TEST_P(MpiCorner, FollowsTheStandard) {
  expect_done(two_by_two, 4, {MPI_CORNERS, GetParam()});
}

INSTANTIATE_TEST_SUITE_P(, MpiCorner,
                         Values("persistent_buffered_sends", "synchronous_sends_wait",
                                "cancelled_receives", "cancelled_sends", "truncation",
                                "reused_numbers", "freed_requests", "leftovers", "joined_before",
                                "joined_after", "made_communicators", "topologies",
                                "shared_pointers", "discarded_synchronous_sends",
                                "cancelled_unwanted_sends", "strided_messages",
                                "threads_that_share_requests"),
                         [](const auto& test) { return test.param; });

void expect_made_on_both_transports(const char* name) {
  expect_done(two_by_two, 4, {MPI_MAKINGS, name});
  Command job(orrery_run_on_open_mpi(two_by_two, {MPI_MAKINGS, name}));
  EXPECT_EQ(job.wait(), 0);
  EXPECT_THAT(find_all(job.output(), "(done)"), SizeIs(4));
}

TEST(MpiCommunicators, HaveTheirOwnGroupsAndAttributes) {
  expect_made_on_both_transports("groups");
}

TEST(MpiCommunicators, ThreadsMakeThemInAnyOrder) {
  expect_made_on_both_transports("threads");
}

TEST(MpiCommunicators, RanksOutsideATopologyAreMappedToNoPlace) {
  expect_done(two_by_two, 4, {MPI_MAKINGS, "maps"});
}

TEST(MpiProgress, NonblockingCollectivesNeedNoCalls) {
  const Scratch folder;
  expect_done(two_by_two, 4, {MPI_PROGRESS, "collectives", folder / ""});
}

TEST(MpiProgress, NorDoPersistentOnesOrThoseWithAProgramsOperator) {
  const Scratch folder;
  expect_done(two_by_two, 4, {MPI_PROGRESS, "unusual_collectives", folder / ""});
}

TEST(MpiProgress, NorDoLongMessagesWithGaps) {
  const Scratch folder;
  expect_done("--machines 2", 2, {MPI_PROGRESS, "gaps", folder / ""});
}

TEST(MpiProgress, ALongWaitSleeps) {
  expect_done(two_by_two, 4, {MPI_PROGRESS, "sleeping_waits"});
}

/// Open MPI locks the whole file on NFS, and ranges on some other file systems.
TEST(MpiMessages, FilesThatNeedLocksKeepTheirData) {
  for (const char* algorithm : {"2", "3"}) {
    Command job(orrery_run_over_provider(two_by_two, {MPI_CORNERS, "shared_pointers"}),
                {{"OMPI_MCA_fs_ufs_lock_algorithm", algorithm}});
    EXPECT_EQ(job.wait(), 0);
  }
}

TEST(MpiMessages, InitSaysSoIfItMayNotRedirectOpenMpi) {
  Command job(orrery_run_over_provider("", {MPI_CORNERS, "sealed_code"}));
  const int status = job.wait();
  if (status == 77) GTEST_SKIP() << "this kernel can't forbid a process to change its code";
  EXPECT_NE(status, 0);
  EXPECT_THAT(job.errors(), testing::HasSubstr("lets a process change its own code"));
}

/// It takes over 4 GB of memory.
TEST(MpiMessages, DISABLED_CountsBeyond32Bits) {
  expect_done("--machines 2", 2, {MPI_CORNERS, "huge_counts"});
}

TEST(MpiMessages, LongOnesOfRandomTypesArrive) {
  expect_done("--machines 2", 2, {MPI_LAYOUTS, "24"});
}

TEST(MpiMessages, RandomProgramsGetWhatWasSent) {
  expect_done("--machines 3 --ranks-per-machine 2", 6, {MPI_RANDOM, "1", "30", "1"});
}

TEST(MpiMessages, SoDoTheirThreads) {
  expect_done("--machines 2", 2, {MPI_RANDOM, "2", "15", "3"});
}

#ifdef MPI_FORTRAN
TEST(MpiMessages, FortranProgramsWork) {
  expect_done(two_by_two, 4, {MPI_FORTRAN});
}
#endif

/// The arguments of mpi_survivors.
struct MpiSurvivors : testing::TestWithParam<Words> {};

TEST_P(MpiSurvivors, GetErrorsAndFinalizeInTime) {
  Words program = GetParam();
  const bool stops = program[1] == "stopped";
  program[1] = std::to_string(stops ? SIGSTOP : SIGKILL);
  program.insert(program.begin(), MPI_SURVIVORS);
  Command job(
      orrery_run_over_provider(std::string(two_by_two) + " --on-failure continue", program));
  const double fault = std::stod(job.await(R"(lost at (\S+) s)").at(0));
  for (const std::string& time : job.await(R"(finalized at (\S+) s)", 3)) {
    EXPECT_LT(std::stod(time) - fault, 5);
  }
  if (stops) ::kill(std::stoi(job.await(R"(victim is process (\d+))").at(0)), SIGCONT);
  EXPECT_EQ(job.wait(), stops ? 0 : 128 + SIGKILL);
}

INSTANTIATE_TEST_SUITE_P(, MpiSurvivors,
                         Values(Words{"messages", "killed"}, Words{"messages", "killed", "threads"},
                                Words{"stranded", "killed"}, Words{"finalize", "killed"},
                                Words{"finalize", "stopped"}, Words{"small0", "stopped"},
                                Words{"large0", "killed"}, Words{"large3", "killed", "threads"},
                                Words{"large4", "killed"}, Words{"small6", "killed"},
                                Words{"small8", "killed"}, Words{"inter0", "killed"},
                                Words{"small11", "stopped"}, Words{"large11", "killed"},
                                Words{"large12", "killed", "threads"}, Words{"large13", "killed"},
                                Words{"large14", "killed"}, Words{"inter12", "killed"},
                                Words{"inter_allgather", "killed"}, Words{"absent", "killed"},
                                Words{"leader0", "killed"}, Words{"leader1", "killed"},
                                Words{"absent_leader0", "killed"}, Words{"file", "killed"},
                                Words{"busy", "killed", "threads"}, Words{"waits", "killed"},
                                Words{"waits", "killed", "threads"}),
                         [](const auto& test) {
                           return fmt::to_string(fmt::join(test.param, "_"));
                         });

}  // namespace
}  // namespace orrery::test
