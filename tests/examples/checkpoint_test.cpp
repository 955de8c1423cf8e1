#include <sys/stat.h>

#include <csignal>

#include "team/victims.hpp"

namespace orrery::test {
namespace {

using testing::ElementsAre;

constexpr const char* answer = "the answer is (\\S+)";

Words job_in(const Scratch& folder) {
  return orrery_run("--machines 3 --ranks-per-machine 2 --on-failure restart",
                    {CHECKPOINT, folder / ""});
}

void kill_machine(const Command& job, int machine, const std::function<void()>& while_frozen) {
  const std::vector<pid_t> victims = processes_on(job, machine, {"orrery-agent", "checkpoint"});
  ASSERT_EQ(victims.size(), 3);
  // They fall silent together, so none can tell of another's end.
  for (const pid_t process : victims) ::kill(process, SIGSTOP);
  while_frozen();
  for (const pid_t process : victims) ::kill(process, SIGKILL);
}

class Checkpoint : public testing::TestWithParam<int> {};

TEST_P(Checkpoint, LosingAMachineLeavesTheAnswerTheSame) {
  const int machine = GetParam();
  const Scratch calm_folder;
  Command undisturbed(job_in(calm_folder));

  // Opening a pipe blocks, which holds the job in mid-run for however long the kill takes. The
  // victim never finishes this checkpoint, though its neighbour does.
  const Scratch folder;
  const std::string trap = folder / fmt::format("rank-{}-step-500.partial", 2 * machine);
  ASSERT_EQ(::mkfifo(trap.c_str(), 0600), 0);
  Command job(job_in(folder));
  ASSERT_TRUE(eventually([&] {
    return std::filesystem::exists(folder / fmt::format("rank-{}-step-500", 2 * machine + 1));
  }));
  kill_machine(job, machine, [&] { std::filesystem::remove(trap); });

  ASSERT_EQ(undisturbed.wait(), 0);
  ASSERT_EQ(job.wait(), 0);
  EXPECT_THAT(find_all(job.output(), "starting from step ([1-9]\\d*)"), testing::Contains("400"));
  EXPECT_THAT(find_all(job.output(), answer), ElementsAre(undisturbed.await(answer).at(0)));
}

INSTANTIATE_TEST_SUITE_P(Machine, Checkpoint, testing::Values(0, 2));

}  // namespace
}  // namespace orrery::test
