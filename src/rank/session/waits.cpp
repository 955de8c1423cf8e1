#include "rank/session/waits.hpp"

#include <absl/cleanup/cleanup.h>

#include "rank/session/poll_policy.hpp"
#include "rank/session/wait_policy.hpp"

namespace orrery::rank {
namespace {

constexpr Duration patience_with_neighbour = 50us;
/// In a collective, that neighbour may itself be waiting for other machines.
constexpr Duration patience_in_task = 400us;
constexpr Duration patience_with_sockets = 2ms;

/// Where the kernel places the ranks, the one that a thread waits for may need its core. A yield
/// is far cheaper than a wake-up through the agent, unless the core goes to a thread that computes.
/// False if the thread should sleep instead.
bool try_to_yield(Duration waited) {
  constexpr Duration patience = 500us;
  constinit thread_local Instant next_yield;
  const Instant before = Clock::now();
  if (waited >= patience || before < next_yield) return false;
  std::this_thread::yield();
  if (const Duration away = Clock::now() - before; away > patience)
    next_yield = before + std::min<Duration>(20 * away, 100ms);
  return true;
}

constinit thread_local bool sleeps_in_waits = false;

/// Tells the agent, for as long as it lives, that the calling thread doesn't need its core.
class CoreOffer {
 public:
  explicit CoreOffer(ipc::SharedCoreSet& cores) : cores_(cores) { cores_.insert(core_); }
  CoreOffer(const CoreOffer&) = delete;
  CoreOffer& operator=(const CoreOffer&) = delete;
  ~CoreOffer() { cores_.erase(core_); }

 private:
  ipc::SharedCoreSet& cores_;
  const unsigned core_ = ::sched_getcpu();
};

}  // namespace

bool Waits::spin_then_sleep(const std::function<bool()>& holds, const Deadline& deadline,
                            Duration nap) {
  while (sleeps_in_waits && !deadline.passed()) {
    sleep_unless(holds, std::min(nap, deadline.left()), false);
    if (holds()) return true;
  }
  using Move = WaitPolicy::Move;
  constexpr int spins_per_look_at_clock = 8;
  const Instant start = Clock::now();
  Instant now = start;
  const absl::Cleanup count_wait = [&] { channel_.add_wait(now - start); };
  WaitPolicy policy(now, layout_.load(std::memory_order_relaxed));
  std::optional<CoreOffer> offer;
  for (; !deadline.passed(now); now = Clock::now()) {
    const unsigned core = ::sched_getcpu();
    const Move move = policy.next(now);
    const bool keeps_core = awaits_neighbour(now - start);
    if (keeps_core) offer.reset();
    const bool lends =
        !keeps_core && board_.wants(core, now) && (policy.offers_core() || has_unread_commands());
    if (!offer && !keeps_core && (lends || policy.offers_core())) {
      offer.emplace(channel_.waiting_cores);
      if (!lends || board_.is_contended(core, now)) end_batching();
    }
    if (lends || (move == Move::sleep && !keeps_core)) {
      sleep_unless(holds, std::min(nap, deadline.left(now)), move != Move::sleep);
      now = Clock::now();
      policy.note_loan();
    } else if (!keeps_core && move == Move::yield &&
               policy.should_yield(board_.is_ready_on(core))) {
      std::this_thread::yield();
    }
    for (int spin = 0; spin < spins_per_look_at_clock; ++spin) {
      if (holds()) return true;
      spin_pause();
    }
  }
  return holds();
}

/// A thread that tests in a loop is waiting too, and so lends its core now and then.
bool Waits::test(const std::function<bool()>& holds) {
  constinit thread_local PollPolicy policy;
  constinit thread_local std::uint64_t activity_seen = 0;
  if (holds()) {
    policy.note_hit();
    return true;
  }
  if (layout_.load(std::memory_order_relaxed) == wire::CoreLayout::spare || !policy.count_miss())
    return false;
  const Instant now = Clock::now();
  if (!policy.should_lend(now) || awaits_neighbour(policy.length_of_streak())) return false;
  // The loop may post too, or wait for something else than this test looks at.
  const std::uint64_t news_before = progress_.news();
  Lock held(lock_);
  const std::uint64_t activity = news_before * wire::request_limit + requests_.in_use();
  held.unlock();
  if (std::exchange(activity_seen, activity) != activity) return false;
  if (!board_.wants(::sched_getcpu(), now)) {
    if (policy.length_of_streak() < PollPolicy::loan_time) return false;
    const CoreOffer offer(channel_.waiting_cores);
    end_batching();
    std::this_thread::yield();
    policy.note_absence(Clock::now());
    return false;
  }
  const CoreOffer offer(channel_.waiting_cores);
  sleep_unless([&] { return holds() || progress_.news() != news_before; }, PollPolicy::loan_time,
               true);
  policy.note_end_of_loan(Clock::now());
  if (!holds()) return false;
  policy.note_hit();
  return true;
}

/// A lender hears of a message some microseconds late. Its partner then waits long enough to lend
/// too, and so the two would keep each other slow.
bool Waits::awaits_neighbour(Duration waited) {
  if (reports_.has_transfers()) return true;
  const bool has_own_core = layout_.load(std::memory_order_relaxed) != wire::CoreLayout::unknown;
  const Task::Awaited awaited = tasks_.awaited();
  if (awaited == Task::Awaited::agent) return false;
  if (has_own_core && reports_.sockets().is_in_use() && reports_.expects_neighbour())
    return waited < patience_with_sockets;
  if (tasks_.has_polled()) {
    return !has_unread_commands() &&
           (has_own_core ? waited < patience_in_task : try_to_yield(waited));
  }
  if (!reports_.expects_neighbour()) return false;
  if (has_own_core && awaited == Task::Awaited::peers) return waited < patience_in_task;
  if (waited < patience_with_neighbour) return true;
  if (!has_own_core) reports_.note_vain_wait();
  return false;
}

bool Waits::has_unread_commands() {
  const Lock held(lock_);
  return commands_.has_unread();
}

void Waits::end_batching() {
  const Lock held(lock_);
  commands_.wake_agent(ipc::AgentState::batching);
}

/// Every report is either drained here, or written after the word was set, and then the agent
/// wakes all sleepers, as `Session::finish` does for a request that ends in any other way. Each
/// sleeper sets a value of its own, or it could sleep through a wake-up that a second sleeper has
/// hidden by setting the word again.
void Waits::sleep_unless(const std::function<bool()>& holds, Duration nap, bool may_yield) {
  Lock held(lock_);
  const std::uint32_t sleep = ipc::begin_sleep(channel_.rank_asleep, ++sleep_ticket_);
  std::atomic_thread_fence(std::memory_order_seq_cst);
  progress_.take_reports();
  progress_.advance_due_tasks(held);
  nap = progress_.prepare_sockets_for(nap, may_yield);
  const bool is_armed = reports_.try_to_arm_pairs() && tasks_.try_to_arm();
  held.unlock();
  if (!is_armed || holds()) return;
  if (sleeps_in_waits) return sleep_on_channel(channel_, sleep, nap);
  CoreLoan(channel_, board_).rest(sleep, nap, may_yield);
}

}  // namespace orrery::rank

void orrery::sleep_in_waits() {
  rank::sleeps_in_waits = true;
}
