// Native programs under the launchers that clusters have.
#include <fstream>
#include <set>

#include "launch/command.hpp"

namespace orrery::test {
namespace {

using testing::HasSubstr;
using testing::SizeIs;
using testing::UnorderedElementsAre;

/// PMIx leaks a little in every client, which is not ours to mend.
const Variables beside_pmix{{"ASAN_OPTIONS", "detect_leaks=0"}};

Words mpirun(const std::string& count, const Words& program) {
  Words words{
      "mpirun.openmpi", "--allow-run-as-root", "--oversubscribe", "--bind-to", "none", "-n", count};
  words.insert(words.end(), program.begin(), program.end());
  return words;
}

std::set<std::string> agents_in(const std::string& output) {
  const Words agents = find_all(output, R"(agent (\d+))");
  return {agents.begin(), agents.end()};
}

TEST(Mpirun, TwoNativeJobsOnOneMachineStayApart) {
  const Scratch scratch;
  Command three(mpirun("3", {NATIVE_RANKS, "sum", scratch / "go"}), beside_pmix);
  three.await("of 3 on machine 0 of 1, sum 3", 3);
  Command four(mpirun("4", {NATIVE_RANKS, "sum", scratch / "go"}), beside_pmix);
  four.await("of 4 on machine 0 of 1, sum 6", 4);
  std::ofstream{scratch / "go"};
  EXPECT_EQ(three.wait(), 0);
  EXPECT_EQ(four.wait(), 0);
  EXPECT_THAT(agents_in(three.output() + four.output()), SizeIs(2));
}

TEST(Mpirun, EndpointsShareAnAgentAndNeedNoSecretFile) {
  const Scratch scratch;
  const std::string script =
      fmt::format("exec {} endpoint {} $PMIX_RANK $((1 - PMIX_RANK))", NATIVE_RANKS, scratch / "");
  Command job(mpirun("2", shell(script)), {{"HOME", scratch / ""}});
  EXPECT_EQ(job.wait(), 0);
  EXPECT_THAT(agents_in(job.output()), SizeIs(1));
  EXPECT_FALSE(std::filesystem::exists(scratch / ".config/orrery"));
}

TEST(Slurm, ANativeJobSpansTwoNodes) {
  if (::geteuid() != 0) GTEST_SKIP() << "starting Slurm needs root";
  // The cluster's end would take stray agents along, so the script waits for them itself.
  const std::string script = fmt::format(R"(
    srun --mpi=pmix --nodes=2 --ntasks-per-node=2 --distribution=cyclic {0} sum || exit
    srun --mpi=none --ntasks=2 {0} sum
    while pgrep --runstates R,S,D --exact orrery-agent > /dev/null; do sleep 0.1; done)",
                                         NATIVE_RANKS);
  Command job({WITH_SLURM, "sh", "-c", script}, beside_pmix);
  EXPECT_EQ(job.wait(), 0);
  EXPECT_THAT(find_all(job.output(), R"(rank (\d of 4 on machine \d) of 2, sum 6)"),
              UnorderedElementsAre("0 of 4 on machine 0", "1 of 4 on machine 1",
                                   "2 of 4 on machine 0", "3 of 4 on machine 1"));
  EXPECT_THAT(agents_in(job.output()), SizeIs(2));
  EXPECT_THAT(job.errors(), HasSubstr("use `srun --mpi=pmix`"));
}

TEST(Slurm, NodesThatDifferInASharedSettingAreRefusedAtEveryRank) {
  if (::geteuid() != 0) GTEST_SKIP() << "starting Slurm needs root";
  const std::string task =
      fmt::format("[ $SLURM_NODEID = 1 ] && export ORRERY_CHECKSUM=off; exec {} sum", NATIVE_RANKS);
  Command job(
      {WITH_SLURM, "srun", "--mpi=pmix", "--nodes=2", "--ntasks-per-node=2", "sh", "-c", task},
      beside_pmix);
  EXPECT_EQ(job.wait(), 1);
  EXPECT_THAT(find_all(job.errors(), "(ORRERY_CHECKSUM is 'off' for rank 2 but 'on' for rank 0)"),
              SizeIs(4));
}

/// Two nodes with two ranks each, of which each runs `preamble` first. The script ends only once
/// the agents have.
Words sum_under_slurm(const std::string& preamble) {
  return {WITH_SLURM, "sh", "-c",
          fmt::format(R"(
    srun --mpi=pmix --nodes=2 --ntasks-per-node=2 sh -c '{}; exec {} sum'
    while pgrep --runstates R,S,D --exact orrery-agent > /dev/null; do sleep 0.1; done)",
                      preamble, NATIVE_RANKS)};
}

struct Mishap {
  const char* name;
  const char* preamble;
  const char* error;
  std::size_t times;
};

void PrintTo(const Mishap& mishap, std::ostream* stream) {
  *stream << mishap.name;
}

class SlurmMishap : public testing::TestWithParam<Mishap> {};

TEST_P(SlurmMishap, IsToldAndLeavesNobodyWaiting) {
  if (::geteuid() != 0) GTEST_SKIP() << "starting Slurm needs root";
  Command job(sum_under_slurm(GetParam().preamble), beside_pmix);
  EXPECT_EQ(job.wait(), 0);
  EXPECT_THAT(find_all(job.errors(), fmt::format("({})", GetParam().error)),
              SizeIs(GetParam().times))
      << job.errors();
}

INSTANTIATE_TEST_SUITE_P(
    Joins, SlurmMishap,
    testing::Values(
        Mishap{"OneNodeLacksTheSecret",
               R"([ $SLURM_NODEID = 0 ] && export ORRERY_SECRET="open sesame")",
               "ORRERY_SECRET is set for rank 0 but not for rank 2", 4},
        Mishap{"TheSecretsDiffer", R"(export ORRERY_SECRET="open sesame $SLURM_NODEID")",
               "ORRERY_SECRET is not the same for rank 0 as for rank 2", 4},
        Mishap{"OneNodeCannotListen", "[ $SLURM_NODEID = 1 ] && export ORRERY_LISTEN=0.0.0.0",
               "rank 2 cannot join: .*ORRERY_LISTEN", 3},
        Mishap{"AFirstRankHasABadSetting", "[ $SLURM_PROCID = 2 ] && export ORRERY_CHECKSUM=maybe",
               "rank 2 cannot join: .*ORRERY_CHECKSUM", 3},
        Mishap{"AnotherRankHasABadSetting", "[ $SLURM_PROCID = 1 ] && export ORRERY_CHECKSUM=maybe",
               "allreduce.* failed", 3},
        Mishap{"ARankEndsBeforeItAttaches", "[ $SLURM_PROCID = 1 ] && export ORRERY_CHECKSUM=off",
               "allreduce.* failed", 3}));

}  // namespace
}  // namespace orrery::test
