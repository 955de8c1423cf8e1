// How a thread waits for reports: it spins, offers its core, and then sleeps.
#include "rank/session/session.hpp"
#include "rank/session/wait_policy.hpp"

namespace orrery::rank {
namespace {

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

/// For changes that don't come through the report ring. For those that do, the agent wakes them.
void Session::wake_sleepers() {
  if (channel_->rank_asleep.load() != 0 && channel_->rank_asleep.exchange(0) != 0) {
    ipc::wake_all_on(channel_->rank_asleep);
  }
}

bool Session::spin_then_sleep(const std::function<bool()>& holds, const Deadline& deadline,
                              Duration nap) {
  const wire::CoreLayout layout = layout_.load(std::memory_order_relaxed);
  const int spins_per_look_at_clock = layout == wire::CoreLayout::full ? 1 : 32;
  std::optional<WaitPolicy> policy;
  std::optional<CoreOffer> offer;
  for (;;) {
    for (int spin = 0; spin < spins_per_look_at_clock; ++spin) {
      spin_pause();
      if (holds()) return true;
    }
    const Instant now = Clock::now();
    if (!policy) policy.emplace(now, layout);
    if (deadline.passed(now)) return holds();
    const WaitPolicy::Move move = policy->next(now);
    if (!offer && policy->offers_core()) {
      offer.emplace(channel_->waiting_cores);
      end_batching();
    }
    if (move == WaitPolicy::Move::yield) std::this_thread::yield();
    if (move == WaitPolicy::Move::sleep) sleep_unless(holds, std::min(nap, deadline.left(now)));
  }
}

void Session::end_batching() {
  const Lock held(lock_);
  wake_agent(ipc::AgentState::batching);
}

/// Every report is either drained here, or written after the word was set, and then the agent
/// wakes all sleepers. So a call that drains another's completion has nobody to wake. Each
/// sleeper sets a value of its own, or it could sleep through a wake-up that a second sleeper has
/// hidden by setting the word again.
void Session::sleep_unless(const std::function<bool()>& holds, Duration nap) {
  Lock held(lock_);
  std::atomic<std::uint32_t>& word = channel_->rank_asleep;
  const std::uint32_t sequence = (sleep_ticket_ += 2) | 1;
  word.store(sequence);
  std::atomic_thread_fence(std::memory_order_seq_cst);
  take_reports();
  advance_due_tasks(held);
  held.unlock();
  if (!holds()) ipc::sleep_on(word, sequence, nap);
}

Result<> Session::flush(const Deadline& deadline, Timeout patience, FlushLedger::Thread thread) {
  Lock held(lock_);
  FlushLedger::Flush flush{.count = buffered_count_, .thread = thread};
  flushes_.begin(flush);
  held.unlock();
  const auto settled = [&] {
    return buffered_settled_.load(std::memory_order_acquire) >= flush.count;
  };
  const auto decided = [&] { return settled() || flush.failed.load(std::memory_order_acquire); };
  if (wait_until(decided, deadline) && !settled())
    wait_until(settled, Deadline(std::min<Timeout>(patience, deadline.left())));

  held.lock();
  flushes_.end(flush);
  if (flush.loss) return tl::unexpected(std::move(*flush.loss));
  if (!settled()) return error(Operation::flush, Cause::timed_out);
  return {};
}

void Session::announce(RequestState& request, std::uint64_t cookie) {
  const Lock held(lock_);
  request.mark = cookie;
  request.announced = true;
  if (!request.finished() || request.listed) return;
  list_finished(request);
  wake_sleepers();
}

std::size_t Session::take_finished(std::span<std::uint64_t> cookies, const Deadline& deadline) {
  const auto worth_a_look = [&] {
    return has_finished_.load(std::memory_order_relaxed) || phase() == Phase::closed;
  };
  // A short answer is taken for all there is, so those that an earlier call has noticed won't do.
  if (worth_a_look()) progress();
  std::size_t count = 0;
  while (count == 0 && !cookies.empty() && wait_until(worth_a_look, deadline)) {
    const Lock held(lock_);
    for (; count < cookies.size() && finished_.front() != nullptr; ++count) {
      cookies[count] = finished_.front()->mark;
      finished_.remove(*finished_.front());
    }
    has_finished_.store(finished_.front() != nullptr, std::memory_order_relaxed);
    if (phase() == Phase::closed) break;
  }
  return count;
}

std::optional<PeerEvent> Session::next_event(const Deadline& deadline) {
  progress();
  while (wait_until([&] { return has_events_.load() || phase() == Phase::closed; }, deadline)) {
    const Lock held(lock_);
    const auto event = peers_.take_event();
    has_events_ = peers_.has_events();
    if (event || phase() == Phase::closed) return event;
  }
  return std::nullopt;
}

}  // namespace orrery::rank
