#include "net/bulk/copy_workers.hpp"

#include <absl/container/inlined_vector.h>
#include <pthread.h>

#include "base/threads.hpp"
#include "ipc/channel.hpp"

namespace orrery::net {
namespace {

/// A staged piece should stay in the core's cache between its two copies.
constexpr std::size_t worker_piece_bytes = 256 * kibibyte;
constexpr int pieces_per_turn = 4;
/// A turn that has taken this long is waiting for a rank's memory, and may go on doing so.
constexpr Duration longest_turn = 40ms;
/// One each for sending, receiving and copying within the machine, and more on a larger machine.
constexpr std::size_t least_at_once = 3;
constexpr std::size_t cores_per_worker_at_once = 4;
/// A worker that has had its lane for this long is waiting for a page or a core, and not copying.
constexpr Duration late_after = 3ms;
/// A rank that takes its core back only to read a report lends it again within this.
constexpr Duration substitute_absence = 20us;
/// A substitute that has not begun its turn by then has lost its core, or is stuck in one of the
/// engine's copies.
constexpr Duration offer_time = 1ms;
/// Below that of any worker, which would have to be woken.
constexpr ipc::Cores::Cost substitute_cost = -1h;

}  // namespace

CopyWorkers::~CopyWorkers() {
  {
    const std::lock_guard lock(mutex_);
    stopping_ = true;
    for (Worker& worker : workers_) worker.state = Worker::State::stopped;
  }
  for (Worker& worker : workers_) ipc::wake_all_on(worker.state);
  for (Worker& worker : workers_) worker.thread.join();
}

bool CopyWorkers::start() {
  while (workers_.size() < cores_.size() && start_another()) continue;
  return !workers_.empty();
}

/// No turn may be handed to the worker before it is known to have a thread.
bool CopyWorkers::start_another() {
  const std::lock_guard lock(mutex_);
  Worker& worker = workers_.emplace_back();
  worker.core = workers_.size() - 1;
  try {
    worker.thread = std::jthread([this, &worker] { run(worker); });
    return true;
  } catch (const std::system_error&) {
    workers_.pop_back();
    return false;
  }
}

void CopyWorkers::dispatch() {
  start();
  hand_out(nullptr, std::nullopt);
}

void CopyWorkers::call(std::uint64_t lane) {
  start();
  std::unique_lock lock(mutex_);
  ready_.push_front(lane);
  assign(std::move(lock), nullptr);
}

bool CopyWorkers::are_at_work() const {
  return std::ranges::any_of(workers_, &Worker::is_at_work);
}

bool CopyWorkers::is_stalled() const {
  return has_backlog() && std::ranges::all_of(workers_, [](const Worker& worker) {
           return worker.state == Worker::State::free ||
                  Clock::now() - worker.assigned_at.load() > longest_turn;
         });
}

void CopyWorkers::work_here(std::size_t piece_bytes) {
  std::unique_lock lock(mutex_);
  if (ready_.empty() || !board_.is_licensed()) return;
  const std::uint64_t lane = ready_.front();
  ready_.pop_front();
  lock.unlock();
  thread_local std::vector<std::byte> scratch(worker_piece_bytes);
  const Lane::Turn turn = work_(lane, ByteSpan{scratch}.first(piece_bytes), 1);
  hand_out(nullptr, turn.still_ready ? std::optional{lane} : std::nullopt);
}

void CopyWorkers::run(Worker& worker) {
  ::pthread_setname_np(::pthread_self(), "orrery-copy");
  cores_.move_to(worker.core);
  ask_for_short_time_slices(copying_time_slice);
  for (Duration used = thread_cpu_time();;) {
    const std::uint32_t state = worker.state;
    if (state == Worker::State::stopped) return;
    if (state != Worker::State::assigned) {
      ipc::sleep_on(worker.state, state, 1h);
      continue;
    }
    while (!board_.is_licensed()) std::this_thread::sleep_for(1ms);
    const Lane::Turn turn = take_turn(worker, pieces_per_turn);
    const Duration used_before = std::exchange(used, thread_cpu_time());
    cores_.charge(worker.core, used - used_before + turn.rank_cpu_time);
    hand_out(&worker, turn.still_ready ? std::optional{worker.lane} : std::nullopt);
  }
}

Lane::Turn CopyWorkers::take_turn(Worker& worker, int pieces) {
  worker.scratch.resize(worker_piece_bytes);
  return work_(worker.lane, worker.scratch, pieces);
}

/// `finished` is the calling worker, if a worker or its substitute calls.
void CopyWorkers::hand_out(Worker* finished, std::optional<std::uint64_t> still_ready) {
  std::array<epoll_event, 64> events;
  const std::span found = board_.poller.wait(events, 0ns);
  std::unique_lock lock(mutex_);
  if (stopping_) return;
  for (const epoll_event& event : found) ready_.push_back(os::Token::of(event).number);
  if (still_ready) ready_.push_back(*still_ready);
  if (finished != nullptr) set_free(*finished);
  assign(std::move(lock), finished);
}

void CopyWorkers::set_free(Worker& worker) {
  worker.state = Worker::State::free;
  cores_.set_copying(worker.core, false);
}

/// False if there is none, or the substitute has begun it.
bool CopyWorkers::take_back_offer(Worker& worker) {
  std::uint32_t offered = Worker::State::offered;
  if (!worker.state.compare_exchange_strong(offered, Worker::State::free)) return false;
  cores_.set_copying(worker.core, false);
  ready_.push_front(worker.lane);
  return true;
}

/// Returns when the next of those that are left is due.
Instant CopyWorkers::take_back_old_offers(Instant now) {
  Instant next_due = Instant::max();
  for (Worker& worker : workers_) {
    if (worker.state != Worker::State::offered) continue;
    const Instant due = worker.assigned_at.load() + offer_time;
    if (now < due) {
      next_due = std::min(next_due, due);
    } else if (take_back_offer(worker)) {
      worker.has_substitute = false;
    }
  }
  return next_due;
}

void CopyWorkers::assign(std::unique_lock<AdaptiveMutex> lock, const Worker* awake) {
  absl::InlinedVector<Worker*, 16> sleepers;
  const Instant now = Clock::now();
  Instant retry_at = take_back_old_offers(now);
  while (!ready_.empty()) {
    Worker* next = cheapest_free(awake, now);
    if (next == nullptr) break;
    if (next->awaits_substitute(now)) {
      retry_at = std::min(retry_at, next->substitute_due_at);
      break;
    }
    const bool delays_rank = !next->has_substitute && !cores_.is_idle(next->core);
    board_.turns_delay_ranks.store(delays_rank && !board_.is_on_loopback);
    if (delays_rank && has_enough_at_work(now)) {
      retry_at = std::min(retry_at, now + late_after);
      break;
    }
    next->lane = ready_.front();
    ready_.pop_front();
    next->assigned_at = now;
    next->state = next->has_substitute ? Worker::State::offered : Worker::State::assigned;
    cores_.set_copying(next->core, true);
    if (next->has_substitute) {
      retry_at = std::min(retry_at, now + offer_time);
    } else {
      sleepers.push_back(next);
    }
  }
  limited_until_.store(retry_at, std::memory_order_relaxed);
  has_backlog_.store(!ready_.empty(), std::memory_order_relaxed);
  lock.unlock();
  for (Worker* worker : sleepers) {
    if (worker != awake) ipc::wake_all_on(worker->state);
  }
}

bool CopyWorkers::has_enough_at_work(Instant now) const {
  const auto at_work = std::ranges::count_if(workers_, [&](const Worker& worker) {
    return worker.is_at_work() && now - worker.assigned_at.load() < late_after;
  });
  return std::cmp_greater_equal(at_work,
                                std::max(std::size_t{std::getenv("X_ONCE") ? std::size_t{2} : least_at_once}, cores_.size() / cores_per_worker_at_once));
}

/// Null if there is none. The worker that is `awake` needs no wake-up, and so is preferred a
/// little.
CopyWorkers::Worker* CopyWorkers::cheapest_free(const Worker* awake, Instant now) {
  const ipc::Cores::Index control = cores_.control.load(std::memory_order_relaxed);
  // A turn keeps the control thread from its core, and every small operation with it. Only a full
  // machine of one or two cores can't do without that core.
  const bool is_busy = now < cores_.control_busy_until.load(std::memory_order_relaxed);
  const bool shares_control_core =
      cores_.layout() == wire::CoreLayout::full && cores_.size() <= (is_busy ? 1U : 2U);
  Worker* cheapest = nullptr;
  ipc::Cores::Cost least = ipc::Cores::unavailable;
  for (Worker& worker : workers_) {
    ipc::Cores::Cost cost = worker.has_substitute ? substitute_cost : cores_.cost_of(worker.core);
    if (worker.state != Worker::State::free || cost == ipc::Cores::unavailable) continue;
    if (worker.core == control && !shares_control_core && !worker.has_substitute) continue;
    if (worker.awaits_substitute(now)) cost += cores_.lead();
    if (worker.core == control) cost += 4 * cores_.lead();
    if (&worker == awake) cost -= cores_.lead();
    if (cost < least) {
      least = cost;
      cheapest = &worker;
    }
  }
  return cheapest;
}

void CopyWorkers::Substitute::leave() {
  if (worker_ == nullptr) return;
  Worker& worker = *std::exchange(worker_, nullptr);
  std::unique_lock lock(workers_.mutex_);
  worker.has_substitute = false;
  worker.substitute_due_at = Clock::now() + substitute_absence;
  if (workers_.take_back_offer(worker)) workers_.assign(std::move(lock), nullptr);
}

bool CopyWorkers::Substitute::arrive() {
  if (workers_.cores_.is_copying(core_)) return false;
  std::unique_lock lock(workers_.mutex_);
  if (core_ >= workers_.workers_.size() || workers_.workers_[core_].state != Worker::State::free)
    return false;
  worker_ = &workers_.workers_[core_];
  worker_->has_substitute = true;
  workers_.assign(std::move(lock), worker_);
  return true;
}

void CopyWorkers::Substitute::look_for_lanes() {
  std::array<epoll_event, 64> events;
  const std::span found = workers_.board_.poller.wait(events, 0ns);
  if (found.empty()) return;
  std::unique_lock lock(workers_.mutex_);
  for (const epoll_event& event : found) workers_.ready_.push_back(os::Token::of(event).number);
  workers_.assign(std::move(lock), worker_);
}

bool CopyWorkers::Substitute::has_turn() const {
  return worker_ != nullptr && worker_->state == Worker::State::offered &&
         workers_.board_.is_licensed();
}

void CopyWorkers::Substitute::take_turn() {
  std::uint32_t offered = Worker::State::offered;
  if (!worker_->state.compare_exchange_strong(offered, Worker::State::substituted)) return;
  const Lane::Turn turn = workers_.take_turn(*worker_, 1);
  workers_.cores_.charge(core_, turn.rank_cpu_time);
  workers_.hand_out(worker_, turn.still_ready ? std::optional{worker_->lane} : std::nullopt);
}

}  // namespace orrery::net
