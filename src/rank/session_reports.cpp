// The way from the agent and the other ranks to the application.
#include "rank/session.hpp"
#include "rank/wait_policy.hpp"

namespace orrery::rank {
namespace {

/// Tells the rank's senders, for as long as it lives, that they need not wake its progress thread.
class Presence {
 public:
  explicit Presence(wire::RankStatus& status) : waiters_(status.waiters) { ++waiters_; }
  Presence(const Presence&) = delete;
  Presence& operator=(const Presence&) = delete;
  ~Presence() { --waiters_; }

 private:
  std::atomic<std::uint32_t>& waiters_;
};

/// Tells the agent, for as long as it lives, that the calling thread doesn't need its core.
class CoreOffer {
 public:
  explicit CoreOffer(transport::SharedCoreSet& cores) : cores_(cores) { cores_.insert(core_); }
  CoreOffer(const CoreOffer&) = delete;
  CoreOffer& operator=(const CoreOffer&) = delete;
  ~CoreOffer() { cores_.erase(core_); }

 private:
  transport::SharedCoreSet& cores_;
  const unsigned core_ = ::sched_getcpu();
};

}  // namespace

void Session::lock_and_drain() {
  const Lock held(lock_);
  lock_.give_way();
  drain();
}

bool Session::drain_in_background(bool rung) {
  constexpr std::uint32_t sleeper = wire::RankStatus::progress_thread_asleep;
  clock_.refresh();
  Lock held(lock_);
  // This comes first, so that a sender whose ring fills up again meanwhile rings again.
  status_.announce(sleeper, false);
  const bool had_traffic = rung || has_records() || news() != news_at_last_tick_;
  for (drain(); engine_ && engine_->has_bytes_to_copy(); drain()) lock_.give_way();
  news_at_last_tick_ = news();
  // Beside a sleeper, whom the agent wakes, ticks would only take time from a crowded host.
  if (engine_ && ((had_traffic && sleepers_ == 0) || busy_)) return false;

  status_.announce(sleeper, true);
  if (!engine_ || !has_records()) return true;
  status_.announce(sleeper, false);
  return false;
}

void Session::drain() {
  if (!engine_) return;
  if (reports_->ready()) read_reports();
  engine_->poll();
  commands_->flush();
  note_work();
}

void Session::read_reports() {
  const std::uint64_t start = reports_->position();
  for (ByteView record; !(record = reports_->read()).empty();) engine_->take_report(record);
  reports_->release();
  next_report_.store(&reports_->next_word(), std::memory_order_release);
  // The agent may have found the ring full, and gone to sleep on the rest.
  if (reports_->position() - start >= transport::Ring::capacity / 4) commands_->wake_agent();
}

void Session::finish(RequestState& request, Cause cause) {
  request.cause = cause;
  if (cause != Cause::none) request.claims = false;
  if (request.members != nullptr) std::exchange(request.members, nullptr)->release();
  if (request.owner != Owner::flush && !request.copy.empty())
    bounce_buffers_.give_back(std::exchange(request.copy, {}));
  request.pending.store(false, std::memory_order_release);
  publish_news();
  switch (request.owner) {
    case Owner::handle:
      if (request.announced) list_finished(request);
      return;
    case Owner::flush: finish_buffered(request); return release(request);
    case Owner::nobody: return release(request);
  }
}

void Session::finish_buffered(RequestState& request) {
  if (request.cause != Cause::none && !buffered_error_) [[unlikely]] {
    buffered_error_ = request.error();
    buffered_error_->operation = Operation::flush;
    has_buffered_error_ = true;
  }
  copies_.give_back(request.copy);
  copy_budget_.give_back(request.charged, request.copy.size());
  request.copy = {};
  buffered_.remove(request);
  const RequestState* oldest = buffered_.front();
  buffered_settled_.store(oldest != nullptr ? oldest->mark : buffered_count_,
                          std::memory_order_release);
}

void Session::list_finished(RequestState& request) {
  finished_.push_back(request);
  has_finished_.store(true, std::memory_order_relaxed);
}

void Session::publish_news() {
  news_.store(news_.load(std::memory_order_relaxed) + 1, std::memory_order_release);
  wake_sleepers();
}

/// A sleeper that wakes before the lock is free sees the rest of the changes when it takes it.
void Session::interrupt_sleep() {
  if (channel_->rank_asleep.exchange(0) != 0) transport::wake_all_on(channel_->rank_asleep);
}

bool Session::spin_then_sleep(const std::function<bool()>& holds, const Deadline& deadline,
                              Duration nap) {
  const wire::CoreLayout layout = layout_.load(std::memory_order_relaxed);
  const bool local = awaits_local_rank_.load(std::memory_order_relaxed) && !incoming_.empty();
  const WaitPolicy::Times times = WaitPolicy::times_for(layout, local);
  const Presence presence(status_.status());
  std::optional<WaitPolicy> policy;
  std::optional<CoreOffer> offer;
  for (int spins = times.yield_after > 0ns ? 32 : 1;;) {
    for (int spin = 0; spin < spins; ++spin) {
      spin_pause();
      if (holds()) return true;
    }
    const Instant now = Clock::now();
    if (!policy) policy.emplace(now, times);
    if (deadline.passed(now)) return holds();
    const WaitPolicy::Move move = policy->next(now);
    if (!offer && policy->offers_core()) {
      offer.emplace(polled_channel_.load(std::memory_order_acquire)->waiting_cores);
      end_batching();
    }
    if (move != WaitPolicy::Move::spin && layout == wire::CoreLayout::full) spins = 1;
    if (move == WaitPolicy::Move::yield) std::this_thread::yield();
    if (move == WaitPolicy::Move::sleep) sleep_unless(holds, std::min(nap, deadline.left(now)));
  }
}

void Session::end_batching() {
  const Lock held(lock_);
  commands_->wake_agent(transport::AgentState::batching);
}

/// Every record is either drained here, or written after the sleep was announced. The agent then
/// wakes all sleepers. Another rank wakes the progress thread, which does that when it has news.
/// Each sleeper sets a value of its own, or it could sleep through a wake-up that a second sleeper
/// has hidden by setting the word again.
void Session::sleep_unless(const std::function<bool()>& holds, Duration nap) {
  constexpr std::uint32_t sleeper = wire::RankStatus::waiter_asleep;
  Lock held(lock_);
  std::atomic<std::uint32_t>& word = channel_->rank_asleep;
  const std::uint32_t ticket = (sleep_ticket_ += 2) | 1;
  word.store(ticket);
  ++sleepers_;
  status_.announce(sleeper, true);
  drain();
  const bool copying = engine_ && engine_->has_bytes_to_copy();
  if (engine_) engine_->hurry_receivers();
  held.unlock();
  if (!copying && !holds()) transport::sleep_on(word, ticket, nap);
  held.lock();
  if (--sleepers_ == 0) status_.announce(sleeper, false);
  drain();  // The agent has left its reports to this thread for as long as it slept.
}

Result<> Session::flush(const Deadline& deadline, const Deadline& error_due) {
  Lock held(lock_);
  const std::uint64_t count = buffered_count_;
  held.unlock();
  const auto settled = [&] { return buffered_settled_.load(std::memory_order_acquire) >= count; };
  const auto over = [&] { return settled() || (has_buffered_error_ && error_due.passed()); };
  // The wait is repeated if another thread's flush has taken the error meanwhile.
  while (wait_until(over, deadline)) {
    const Lock held_again(lock_);
    has_buffered_error_ = false;
    if (auto lost = std::exchange(buffered_error_, std::nullopt)) {
      return tl::unexpected(std::move(*lost));
    }
    if (settled()) return {};
  }
  return error(Operation::flush, Cause::timed_out);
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
