#include "agent/polling_threads.hpp"

#include <gtest/gtest.h>
#include <sys/mman.h>

#include <random>

#include "agent/steady_job.hpp"

namespace orrery::agent {
namespace {

using State = ipc::LendingBoard::PollingThread::State;

/// Up to two of those that the test may use.
std::vector<unsigned> some_cores() {
  const ipc::CoreSet allowed = ipc::cores_of(0);
  std::vector<unsigned> numbers;
  for (unsigned number = 0; number < allowed.size() && numbers.size() < 2; ++number) {
    if (allowed[number]) numbers.push_back(number);
  }
  return numbers;
}

/// The test plays the rank and the control thread, and a round only counts.
class LentCores : public testing::Test {
 protected:
  LentCores() {
    lenders.add(mapping);
    threads.start();
    for (const unsigned core : numbers)
      await([&] { return board.on(core).state != State::absent; });
    threads.note_traffic(Clock::now());
    lock.put_down(EngineLock::endless);
  }

  static void await(const std::function<bool()>& holds) {
    while (!holds()) std::this_thread::sleep_for(200us);
  }

  /// The loan stays open afterwards, as that of a rank that has been stopped.
  void lend_until(unsigned core, const std::function<bool()>& holds) {
    channel.loans.cores.insert(core);
    channel.rank_asleep.store(ipc::in_futex);
    await([&] {
      if (holds()) return true;
      if (board.wants(core, Clock::now())) ipc::wake_all_on(board.on(core).state);
      return false;
    });
  }

  void await_overdue_lock() {
    while (!lock.take_if_overdue()) lock.await_timer();
  }

  std::optional<PollingThreads::RoundEnd> make_round(bool is_last) {
    ++rounds_under_lock;
    ++rounds;
    if (gets_stuck.exchange(false)) {
      const EngineLock::Mark mark = lock.put_down(PollingThreads::patience);
      is_released.wait(false);
      if (!lock.take(mark)) return std::nullopt;
    }
    holds_something_back = !is_last;
    return {{Clock::now() + 1ms, has_operations, !is_last}};
  }

  net::Lane::Turn take_turn() {
    std::array<char, 16> name{};
    ::pthread_getname_np(::pthread_self(), name.data(), name.size());
    ++(std::string_view(name.data()) == "orrery-poll" ? turns_of_polling_threads
                                                      : turns_of_workers);
    std::this_thread::sleep_for(50us);
    return {.still_ready = true, .rank_cpu_time = 1ms};
  }

  const std::vector<unsigned> numbers = some_cores();
  const unsigned first = numbers.front();
  ipc::Cores cores{wire::CoreLayout::full, ipc::CoreSet().set(first).set(numbers.back())};
  Lenders lenders{Lenders::create_board().value()};
  const ipc::LendingBoard& board = lenders.board();
  std::shared_ptr<Mapping> mapping =
      std::make_shared<Mapping>(create_shared_memory("test", sizeof(ipc::Channel))
                                    .and_then(Mapping::of_shared_memory)
                                    .value());
  ipc::Channel& channel = *reinterpret_cast<ipc::Channel*>(mapping->bytes().data());
  EngineLock lock;
  os::Poller poller;
  int rounds_under_lock = 0;
  std::atomic<int> rounds = 0;
  std::atomic<bool> has_operations = true;
  std::atomic<bool> holds_something_back = false;
  std::atomic<bool> gets_stuck = false;
  std::atomic<bool> is_released = false;
  net::LaneBoard lanes;
  std::atomic<int> turns_of_polling_threads = 0;
  std::atomic<int> turns_of_workers = 0;
  net::CopyWorkers workers{cores, lanes,
                           [this](std::uint64_t, ByteSpan, int) { return take_turn(); }};
  PollingThreads threads{cores,
                         lenders,
                         lock,
                         poller,
                         workers,
                         {.has_results = [] { return false; },
                          .round = [this](auto, bool is_last) { return make_round(is_last); },
                          .ring = [] {}}};
};

TEST_F(LentCores, NothingIsHeldBackOnceTheRankHasItsCoreAgain) {
  EXPECT_EQ(rounds, 0);
  lend_until(first, [&] { return rounds > 0; });
  ipc::wake_rank(channel.rank_asleep);
  await([&] { return board.on(first).state == State::asleep; });
  EXPECT_FALSE(holds_something_back);
  await_overdue_lock();
  EXPECT_EQ(rounds_under_lock, rounds);
}

TEST_F(LentCores, ABriefLoanEndsByItselfWithNothingHeldBack) {
  has_operations = false;
  channel.loans.cores.insert(first);
  channel.loans.brief_cores.insert(first);
  await([&] {
    threads.note_traffic(Clock::now());
    if (rounds > 0) return true;
    ipc::begin_sleep(channel.rank_asleep, 0);
    ipc::wake_all_on(board.on(first).state);
    return false;
  });
  await([&] { return channel.rank_asleep == 0 || board.on(first).state == State::asleep; });
  EXPECT_TRUE(board.has_traffic);
  EXPECT_FALSE(holds_something_back);
}

TEST_F(LentCores, TheWorkBellTellsOneRankOfAnEventAndLeavesItToTheAgent) {
  const Descriptor socket = os::make_doorbell();
  poller.watch(socket, EPOLLIN, {os::Source::control});
  std::array<epoll_event, 1> events{};
  const auto has_rung = [&] {
    return ::epoll_wait(lenders.work_bell().get(), events.data(), 1, 0) == 1;
  };
  EXPECT_FALSE(has_rung());
  os::ring(socket);
  EXPECT_TRUE(has_rung());
  EXPECT_FALSE(has_rung());
  EXPECT_EQ(poller.wait(events, 0ns).size(), 1);
}

TEST_F(LentCores, PollingInVainEndsThoughTheLoanDoesNot) {
  has_operations = false;
  lend_until(first, [&] { return !board.has_traffic; });
  await([&] { return board.on(first).state == State::asleep; });
  EXPECT_FALSE(board.wants(first, Clock::now()));
  await_overdue_lock();
}

TEST_F(LentCores, ADeadLendersChannelIsLetGo) {
  lend_until(first, [&] { return rounds > 0; });
  await([&] {
    const auto mark = lock.look();
    return mark && lock.take(*mark);
  });
  lenders.remove(channel);
  await([&] { return mapping.use_count() == 1; });
  EXPECT_NE(board.on(first).state, State::polling);
}

TEST_F(LentCores, TheClaimOfAThreadThatIsStuckExpires) {
  if (numbers.size() < 2) GTEST_SKIP() << "it needs two cores";
  gets_stuck = true;
  lend_until(first, [&] { return rounds == 1 && lock.look(); });
  lend_until(numbers.back(), [&] { return rounds > 1; });
  EXPECT_FALSE(board.wants(first, Instant::max()));
  is_released = true;
  is_released.notify_all();
}

TEST_F(LentCores, APollingThreadMovesSlicesAndLeavesTheRestToTheWorkers) {
  const Descriptor lane = os::make_doorbell();
  lanes.poller.watch(lane, EPOLLOUT | EPOLLONESHOT, {os::Source::lane});
  workers.start();
  lend_until(first, [&] {
    threads.note_busy_lanes(Clock::now());
    workers.dispatch();
    return turns_of_polling_threads > 0;
  });
  ipc::wake_rank(channel.rank_asleep);
  await([&] { return board.on(first).state == State::asleep; });
  const int turns = turns_of_workers;
  await([&] {
    workers.pass_by_late_workers(Clock::now());
    return turns_of_workers > turns;
  });
}

TEST_F(LentCores, ALaneDoesNotWaitForASubstituteThatIsStuckElsewhere) {
  const Descriptor lane = os::make_doorbell();
  lanes.poller.watch(lane, EPOLLOUT | EPOLLONESHOT, {os::Source::lane});
  workers.start();
  net::CopyWorkers::Substitute stuck(workers, 0);
  ASSERT_TRUE(stuck.arrive());
  workers.dispatch();
  EXPECT_TRUE(stuck.has_turn());
  await([&] {
    workers.pass_by_late_workers(Clock::now());
    return turns_of_workers > 0;
  });
  EXPECT_FALSE(stuck.has_turn());
}

TEST_F(LentCores, AFollowerWithoutTurnsLeavesASleepersCoreIdle) {
  if (numbers.size() < 2) GTEST_SKIP() << "it needs two cores";
  lend_until(first, [&] { return rounds > 0; });
  channel.loans.cores.insert(numbers.back());
  threads.note_busy_lanes(Clock::now());
  ipc::wake_all_on(board.on(numbers.back()).state);
  const int rounds_before = rounds;
  lend_until(first, [&] {
    threads.note_traffic(Clock::now());
    return rounds > rounds_before + 3;
  });
  await([&] {
    return std::ranges::any_of(
        numbers, [&](unsigned core) { return board.on(core).state == State::asleep; });
  });
}

TEST_F(LentCores, WorkersShareTheEnginesCoreOfTwoUnlessItIsBusy) {
  if (numbers.size() < 2) GTEST_SKIP() << "it needs two cores";
  const std::array doorbells{os::make_doorbell(), os::make_doorbell()};
  for (const Descriptor& lane : doorbells)
    lanes.poller.watch(lane, EPOLLOUT | EPOLLONESHOT, {os::Source::lane});
  net::CopyWorkers held(cores, lanes, [this](std::uint64_t, ByteSpan, int) {
    is_released.wait(false);
    return net::Lane::Turn{};
  });
  cores.control_busy_until = Instant::max();
  held.dispatch();
  EXPECT_FALSE(cores.is_copying(cores.control));
  EXPECT_TRUE(held.has_backlog());
  cores.control_busy_until = Instant{};
  held.dispatch();
  EXPECT_TRUE(cores.is_copying(cores.control));
  is_released = true;
  is_released.notify_all();
}

TEST_F(LentCores, ARankCannotWriteToTheBoard) {
  EXPECT_FALSE(Mapping::of_shared_memory(lenders.board_file()));
  const Mapping view = Mapping::for_reading(lenders.board_file()).value();
  EXPECT_NE(::mprotect(view.bytes().data(), page_bytes, PROT_READ | PROT_WRITE), 0);
}

TEST(LentCoresOfAJob, RanksAndAgentsMayBeStoppedAtAnyMoment) {
  if (some_cores().size() < 2) GTEST_SKIP() << "it needs two cores";
  test::Command job(test::orrery_run(
      "--machines 2 --ranks-per-machine 1 --bind core --cores-per-machine 1 --verbose",
      test::shell("echo rank $ORRERY_RANK is $$ >&2; exec " STEADY_RANKS " 2")));
  std::vector<pid_t> processes;
  for (const char* pattern :
       {"rank 0 is (\\d+)\n", "rank 1 is (\\d+)\n", "agent of machine 0 is process (\\d+) "})
    processes.push_back(std::stoi(job.await(pattern).at(0)));
  job.await("cycle 0");
  std::minstd_rand random(std::random_device{}());
  for (int count = 0; count < 200; ++count) {
    const pid_t process = processes[random() % processes.size()];
    for (const int signal : {SIGSTOP, SIGCONT}) {
      ::kill(process, signal);
      std::this_thread::sleep_for(random() % 3000 * 1us);
    }
  }
  job.await(fmt::format("cycle {}\n", test::lines_of(job.output()).size() + 1));
  ::kill(job.process(), SIGUSR1);
  EXPECT_EQ(job.wait(), 0) << job.errors();
}

}  // namespace
}  // namespace orrery::agent
