#include "rank/session/core_loan.hpp"

#include "bootstrap/environment.hpp"

namespace orrery::rank {
namespace {

using PollingThread = ipc::LendingBoard::PollingThread;

/// One yield usually reaches the polling thread. If these don't, it is stuck, or the scheduler
/// holds that the rank is owed the core.
constexpr int most_yields = 8;
/// After a yield this long the agent has been using the core, and a sleep would only cost a
/// wake-up.
constexpr Duration shortest_use = 10us;
/// A rank takes its turn at the work of a busy machine, and leaves the rest to the next.
constexpr Duration longest_brief_loan = 50us;

}  // namespace

void give_way_to_agent(int steps) {
  static std::atomic<bool> given = false;
  const bool crowded = bootstrap::read_variable(bootstrap::variable::rank_cores) &&
                       !bootstrap::read_variable(bootstrap::variable::spare_cores);
  if (crowded && !given.exchange(true)) std::ignore = ::nice(steps);
}

void sleep_on_channel(ipc::Channel& channel, std::uint32_t sleep, Duration nap) {
  if (channel.rank_asleep.compare_exchange_strong(sleep, sleep | ipc::in_futex))
    ipc::sleep_on(channel.rank_asleep, sleep | ipc::in_futex, nap);
}

CoreLoan::CoreLoan(ipc::Channel& channel, const ipc::LendingBoard& board)
    : channel_(channel), board_(board) {
  channel_.loans.cores.insert(core_);
}

CoreLoan::~CoreLoan() {
  channel_.loans.cores.erase(core_);
  const auto is_polling = [this] { return board_.on(core_).state == PollingThread::polling; };
  for (int count = 0; count < most_yields && is_polling(); ++count) ::sched_yield();
}

void CoreLoan::rest(std::uint32_t sleep, Duration nap, bool may_yield) {
  const Instant now = Clock::now();
  const Instant end = now + nap;
  if (board_.wants(core_, now)) {
    if (!may_yield || board_.is_contended(core_, now)) {
      wake_polling_thread();
    } else if (!yield_while(sleep, now, end)) {
      return;
    }
  }
  sleep_on_channel(channel_, sleep, std::max(end - Clock::now(), 0ns));
}

void CoreLoan::lend_briefly(std::uint32_t sleep) {
  channel_.loans.brief_cores.insert(core_);
  const Instant now = Clock::now();
  yield_while(sleep, now, now + longest_brief_loan);
  channel_.loans.brief_cores.erase(core_);
}

void CoreLoan::wake_polling_thread() const {
  if (board_.on(core_).state == PollingThread::asleep) ipc::wake_all_on(board_.on(core_).state);
}

/// A yield each way costs a third less than a sleep and a wake-up. False if the rest is over.
bool CoreLoan::yield_while(std::uint32_t sleep, Instant now, Instant end) {
  channel_.loans.since.store(now, std::memory_order_relaxed);
  channel_.loans.until.store(end, std::memory_order_relaxed);
  const auto rests = [&] { return channel_.rank_asleep.load() == sleep; };
  bool goes_on = true;
  for (int vain_yields = 0; vain_yields < most_yields && goes_on;) {
    wake_polling_thread();
    if (rests()) ::sched_yield();
    const Instant before = std::exchange(now, Clock::now());
    const bool was_used =
        now - before >= shortest_use && board_.on(core_).state == PollingThread::polling;
    vain_yields = was_used ? 0 : vain_yields + 1;
    goes_on = rests() && now < end;
  }
  channel_.loans.since.store({}, std::memory_order_relaxed);
  channel_.loans.until.store({}, std::memory_order_relaxed);
  return goes_on;
}

}  // namespace orrery::rank
