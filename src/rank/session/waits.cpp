#include "rank/session/waits.hpp"

#include <absl/cleanup/cleanup.h>
#include <sys/epoll.h>

#include "orrery/passing_look.hpp"
#include "rank/session/region_owner.hpp"
#include "rank/session/wait_policy.hpp"

namespace orrery::rank {
namespace {

/// Where the kernel places the ranks, a neighbour that has a core answers within this.
constexpr Duration patience_with_neighbour = 50us;
/// A look is a system call, so a pass of tests over many requests makes only one in this time.
constexpr Duration time_between_looks_at_bell = 1us;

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
  const absl::Cleanup count_wait = [&] {
    channel_.add_wait(now - start);
    test_policy.note_wait(start, now);
  };
  WaitPolicy policy(now, layout_.load(std::memory_order_relaxed));
  const bool has_own_core = layout() != wire::CoreLayout::unknown;
  std::optional<CoreOffer> offer;
  for (; !deadline.passed(now); now = Clock::now()) {
    const unsigned core = ::sched_getcpu();
    const Move move = policy.next(now);
    const bool is_asked = RegionOwner::answer_beside(progress_, now);
    const bool keeps_core = has_own_core
                                ? (is_asked || watches_short_cut()) &&
                                      (move == Move::spin || reports_.has_transfers() ||
                                       (move == Move::yield && !board_.has_busy_lanes(now)))
                                : keeps_shared_core(now - start);
    const bool holds_on =
        keeps_core && (move == Move::spin || !has_own_core || reports_.has_transfers());
    if (holds_on) offer.reset();
    const bool lends = !keeps_core && board_.wants(core, now) &&
                       (policy.offers_core() || command_flag_.is_raised());
    if (!offer && !holds_on && (lends || policy.offers_core())) {
      offer.emplace(channel_.waiting_cores);
      if (!lends || board_.is_contended(core, now)) end_batching();
    }
    if (lends || (move == Move::sleep && !keeps_core)) {
      sleep_unless(holds, std::min(nap, deadline.left(now)), move != Move::sleep);
      now = Clock::now();
      policy.note_loan();
    } else if (keeps_core && serve_agent(now)) {
      policy.note_loan();
    } else if (!holds_on && move == Move::yield && policy.should_yield(board_.is_ready_on(core))) {
      std::this_thread::yield();
    }
    for (int spin = 0; spin < spins_per_look_at_clock; ++spin) {
      if (holds()) return true;
      spin_pause();
    }
  }
  return holds();
}

/// The clock costs more than all else in a test that finds nothing, so that reads it only once.
bool Waits::test(const std::function<bool()>& holds) {
  Instant now = wait_meter_.begin_test();
  bool has_held = holds();
  if (has_held) {
    test_policy.note_hit();
  } else {
    if (now == Instant{} || reports_.sockets().is_in_use()) now = Clock::now();
    if (follow_miss(holds, now)) {
      test_policy.note_absence(now = Clock::now());
      has_held = holds();
    }
  }
  wait_meter_.end_test(has_held, has_held ? Instant{} : now);
  return has_held;
}

bool Waits::follow_miss(const std::function<bool()>& holds, Instant now) {
  test_policy.note_miss(now);
  if (!test_policy.may_lend()) return false;
  progress_.note_end_of_burst(false);
  if (layout() == wire::CoreLayout::spare) return false;
  channel_.note_test(now);
  return serve_agent(now) || (test_policy.is_idle() && give_way(holds, now));
}

/// Slices can use the core of a thread that only tests. So can any thread where nobody borrows it.
bool Waits::give_way(const std::function<bool()>& holds, Instant now) {
  constexpr Duration loan_for_slices = 50us;
  const unsigned core = ::sched_getcpu();
  if (board_.can_borrow(core) && !board_.is_contended(core, now)) {
    if (!board_.has_busy_lanes(now)) {
      // The agent needs nothing, but another thread of the rank may share this core.
      test_policy.note_hit();
      std::this_thread::yield();
      return true;
    }
    if (reports_.has_transfers()) return false;
    const std::uint64_t news = progress_.news();
    const CoreOffer offer(channel_.waiting_cores);
    sleep_unless([&] { return holds() || progress_.news() != news; }, loan_for_slices, true);
    // The loop may wait for something else than this test looks at.
    test_policy.note_hit();
    return true;
  }
  if (layout() == wire::CoreLayout::full) test_policy.note_hit();
  const CoreOffer offer(channel_.waiting_cores);
  end_batching();
  std::this_thread::yield();
  return true;
}

void Waits::pause() {
  const Instant now = Clock::now();
  channel_.note_test(now);
  if (!serve_agent(now)) spin_pause();
}

bool Waits::serve_agent(Instant now) {
  if (sleeps_in_waits || !board_.would_lead_on(::sched_getcpu(), now)) return false;
  if (!command_flag_.is_raised() && !board_.is_unfinished.load(std::memory_order_relaxed) &&
      !has_bell_rung(now)) {
    return false;
  }
  Lock held(lock_);
  const std::uint32_t sleep = ipc::begin_sleep(channel_.rank_asleep, ++sleep_ticket_);
  held.unlock();
  CoreLoan(channel_, board_).lend_briefly(sleep);
  return true;
}

bool Waits::has_bell_rung(Instant now) {
  if (now >= board_.rings_until.load(std::memory_order_relaxed) ||
      now < next_look_at_bell_.load(std::memory_order_relaxed)) {
    return false;
  }
  const Lock held(lock_, std::try_to_lock);
  if (!held) return false;
  next_look_at_bell_.store(now + time_between_looks_at_bell, std::memory_order_relaxed);
  epoll_event event;
  return ::epoll_wait(work_bell_.get(), &event, 1, 0) > 0;
}

/// A lender hears of such a message some microseconds late. Its partner then waits long enough to
/// lend too, and so the two would keep each other slow.
bool Waits::watches_short_cut() const {
  if (reports_.has_transfers()) return true;
  return tasks_.awaited() != Task::Awaited::agent &&
         (tasks_.has_polled() || reports_.expects_neighbour());
}

bool Waits::keeps_shared_core(Duration waited) {
  if (!watches_short_cut()) return false;
  if (reports_.has_transfers()) return true;
  if (tasks_.has_polled()) return !has_unread_commands() && try_to_yield(waited);
  if (waited < patience_with_neighbour) return true;
  reports_.note_vain_wait();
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

orrery::PassingLook::PassingLook() : had_tested_(rank::test_policy.has_tested()) {}

orrery::PassingLook::~PassingLook() {
  if (!had_tested_) rank::test_policy.forget_tests();
}
