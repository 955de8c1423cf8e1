#include <csignal>
#include <thread>

#include "base/threads.hpp"
#include "ipc/affinity.hpp"
#include "ipc/cores.hpp"
#include "launch/command.hpp"

namespace orrery::test {
namespace {

using ipc::cores_of;
using ipc::CoreSet;

int first_of(const CoreSet& cores) {
  int core = 0;
  while (!cores.test(core)) ++core;
  return core;
}

/// A real job of two ranks that compute, of which the first has rivals for its core.
class Evener : public ::testing::Test {
 protected:
  void SetUp() override {
    if (cores_of(0).count() < 2) GTEST_SKIP() << "it needs two cores";
  }
  void TearDown() override {
    rivals_.clear();
    if (!job_) return;
    ::kill(agent_, SIGCONT);
    ::kill(job_->process(), SIGTERM);
    job_->wait();
  }

  void start(const Words& program = {BUSY_RANK}) {
    job_.emplace(
        orrery_run("--ranks-per-machine 2 --cores-per-machine 2 --on-failure restart --verbose",
                   shell("echo rank $ORRERY_RANK has core $ORRERY_RANK_CORES; exec " +
                         fmt::to_string(fmt::join(program, " ")))),
        Variables{{"ORRERY_BIND", "core"}, {"ORRERY_EVEN_OUT", "on"}, {"ORRERY_GIVE_WAY", "off"}});
    agent_ = std::stoi(job_->await("agent of machine 0 is process (\\d+) ").at(0));
    for (int rank = 0; rank < 2; ++rank) {
      ranks_.at(rank) = process_of(rank);
      const Words cores = job_->await(fmt::format("rank {} has core ([\\d,]+)\n", rank));
      for (const std::string& core : find_all(cores.at(0), "(\\d+)"))
        homes_.at(rank).set(std::stoi(core));
    }
    for (int rival = 0; rival < 3; ++rival) {
      rivals_.emplace_back([this](const std::stop_token& stop) {
        const auto mask = std::bit_cast<cpu_set_t>(homes_[0]);
        ::sched_setaffinity(0, sizeof(mask), &mask);
        while (!stop.stop_requested()) continue;
      });
    }
  }
  pid_t process_of(int rank, std::size_t start = 1) {
    return std::stoi(
        job_->await(fmt::format("rank {} is busy in process (\\d+)\n", rank), start).back());
  }

  /// But for its couriers, which stay where they were last needed.
  static bool is_wholly_on(pid_t rank, const CoreSet& cores) {
    bool is = true;
    ipc::ProcessThreads(rank).for_each([&](pid_t thread) {
      is &= cores_of(thread) == cores ||
            read_file(fmt::format("/proc/{}/comm", thread)) == "orrery-courier\n";
    });
    return is;
  }
  [[nodiscard]] bool are_on(int first, int second) const {
    return is_wholly_on(ranks_[0], homes_.at(first)) && is_wholly_on(ranks_[1], homes_.at(second));
  }
  /// The agent may be anywhere in a move at first, so it is stopped until the ranks stay swapped.
  [[nodiscard]] bool stop_agent_while_swapped() const {
    return eventually([&] {
      if (!are_on(1, 0)) return false;
      ::kill(agent_, SIGSTOP);
      if (eventually([&] { return is_stopped(agent_); }) && is_between_moves() && are_on(1, 0))
        return true;
      ::kill(agent_, SIGCONT);
      return false;
    });
  }
  static bool is_stopped(pid_t process) {
    bool is = true;
    ipc::ProcessThreads(process).for_each([&](pid_t thread) {
      is &=
          read_file(fmt::format("/proc/{}/status", thread)).find("State:\tT") != std::string::npos;
    });
    return is;
  }
  [[nodiscard]] bool is_between_moves() const {
    bool is = true;
    ipc::ProcessThreads(agent_).for_each([&](pid_t thread) {
      if (read_file(fmt::format("/proc/{}/comm", thread)) != "orrery-even\n") return;
      const std::string call = read_file(fmt::format("/proc/{}/syscall", thread));
      is = call.empty() || std::stoi(call) == SYS_futex || std::stoi(call) == SYS_restart_syscall;
    });
    return is;
  }
  static bool holds_for_a_while(const std::function<bool()>& condition) {
    for (int look = 0; look < 100; ++look, std::this_thread::sleep_for(5ms)) {
      if (!condition()) return false;
    }
    return true;
  }

  std::optional<Command> job_;
  pid_t agent_ = 0;
  std::array<pid_t, 2> ranks_{};
  std::array<CoreSet, 2> homes_;
  std::vector<std::jthread> rivals_;
};

TEST_F(Evener, RanksTakeTurnsOnABusyCoreWithAllTheirThreads) {
  start();
  EXPECT_TRUE(eventually([&] { return are_on(1, 0); }));
  EXPECT_TRUE(eventually([&] { return are_on(0, 1); }));
}

TEST_F(Evener, FindsTheThreadThatComputes) {
  start({BUSY_RANK, "in-a-thread"});
  EXPECT_TRUE(eventually([&] { return are_on(1, 0); }));
}

TEST_F(Evener, SparesRanksThatWerePinnedBeforeTheyJoined) {
  const CoreSet cores = cores_of(0);
  start({"taskset", "-c", std::to_string(first_of(cores)), BUSY_RANK});
  const CoreSet pinned = CoreSet{}.set(first_of(cores));
  EXPECT_TRUE(holds_for_a_while(
      [&] { return is_wholly_on(ranks_[0], pinned) && is_wholly_on(ranks_[1], pinned); }));
}

TEST_F(Evener, SparesRanksThatPinThemselvesWhereTheyAre) {
  start({BUSY_RANK, "pinned"});
  EXPECT_TRUE(holds_for_a_while([&] { return are_on(0, 1); }));
}

TEST_F(Evener, ARankThatPinsAThreadToItsHomeGetsThatBackForGood) {
  start();
  ASSERT_TRUE(stop_agent_while_swapped());
  const auto mask = std::bit_cast<cpu_set_t>(homes_[0]);
  ::sched_setaffinity(ranks_[0], sizeof(mask), &mask);
  ::kill(agent_, SIGCONT);
  EXPECT_TRUE(eventually([&] { return holds_for_a_while([&] { return are_on(0, 1); }); }));
}

TEST_F(Evener, RanksGoHomeIfTheirAgentDies) {
  start();
  ASSERT_TRUE(stop_agent_while_swapped());
  rivals_.clear();
  ::kill(agent_, SIGKILL);
  agent_ = std::stoi(job_->await("agent of machine 0 is process (\\d+) ", 2).back());
  EXPECT_TRUE(eventually([&] { return are_on(0, 1); }));
}

TEST_F(Evener, TheSuccessorOfARankFindsItsCoreFree) {
  start();
  ASSERT_TRUE(stop_agent_while_swapped());
  ::kill(ranks_[0], SIGKILL);
  ::kill(agent_, SIGCONT);
  ranks_[0] = process_of(0, 2);
  EXPECT_TRUE(eventually([&] { return are_on(0, 1); }));
  EXPECT_TRUE(eventually([&] { return are_on(1, 0); }));
}

TEST_F(Evener, ARankThatPinsItselfAwayFromHomeStaysThereAndSharesWithNoSuccessor) {
  start();
  ASSERT_TRUE(stop_agent_while_swapped());
  ::kill(ranks_[1], SIGUSR1);
  job_->await("process (\\d+) is pinned");
  ::kill(ranks_[0], SIGKILL);
  ::kill(agent_, SIGCONT);
  ranks_[0] = process_of(0, 2);
  EXPECT_TRUE(eventually([&] { return are_on(1, 0); }));
  EXPECT_TRUE(holds_for_a_while([&] { return are_on(1, 0); }));
}

TEST_F(Evener, AStoppedRankIsLeftTheBusyCore) {
  start();
  ::kill(ranks_[1], SIGSTOP);
  EXPECT_TRUE(eventually([&] { return are_on(1, 0); }));
  ::kill(ranks_[1], SIGCONT);
}

TEST(ProcessThreads, MovesOnlyItsOwnThreadsAndOnlyFromTheCoresNamed) {
  const CoreSet all = cores_of(0);
  if (all.count() < 2) GTEST_SKIP() << "it needs two cores";
  const CoreSet one = CoreSet{}.set(first_of(all));
  std::jthread([&] {
    ipc::ProcessThreads(::getppid()).move(::gettid(), all, one);
    EXPECT_EQ(cores_of(0), all);
    const ipc::ProcessThreads own(::getpid());
    own.move(::gettid(), all & ~one, one);
    EXPECT_EQ(cores_of(0), all);
    own.move(::gettid(), all, one);
    EXPECT_EQ(cores_of(0), one);
  }).join();
}

}  // namespace
}  // namespace orrery::test
