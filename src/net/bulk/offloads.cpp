#include "net/bulk/offloads.hpp"

namespace orrery::net {
namespace {

/// A worker then asks whether another core has become cheaper, or a lane is waiting.
constexpr Duration longest_turn = 500us;
/// Waking a worker again would cost the engine and the rank about as much.
constexpr Duration lingering_time = 50us;

}  // namespace

bool Offloads::publish() {
  if (!staged_.empty()) {
    published_ += staged_.size();
    const Instant now = Clock::now();
    const std::lock_guard lock(waiting_mutex_);
    for (Job& job : staged_) waiting_.push_back({std::move(job), now});
    staged_.clear();
    waiting_since_ = waiting_.front().since;
  }
  if (published_ == 0 || !has_waiting()) return false;
  const int workers = workers_.load();
  if (workers >= most_workers || (workers > 0 && !has_waited_for(patience / 2))) return false;
  ++workers_;
  return true;
}

bool Offloads::finish() {
  if (published_ == 0 || !has_ended()) return false;
  {
    const std::lock_guard lock(ended_mutex_);
    has_ended_ = false;
    ended_.swap(finishing_);
  }
  published_ -= finishing_.size();
  for (const Job& job : finishing_) job.sequel();
  finishing_.clear();
  return true;
}

bool Offloads::run_one() {
  if (!has_waiting()) return false;
  std::unique_lock lock(waiting_mutex_);
  if (waiting_.empty()) return false;
  Job job = std::move(waiting_.front().job);
  waiting_.pop_front();
  waiting_since_ = waiting_.empty() ? Instant::max() : waiting_.front().since;
  lock.unlock();

  job.work();
  {
    const std::lock_guard ended_lock(ended_mutex_);
    ended_.push_back(std::move(job));
    has_ended_ = true;
  }
  if (board_.control_asleep && board_.control_asleep.exchange(false)) os::ring(board_.doorbell);
  return true;
}

Lane::Turn Offloads::take_turn(bool lingers) {
  const Instant start = Clock::now();
  for (Instant worked_at = start;;) {
    const bool has_worked = run_one();
    const Instant now = Clock::now();
    if (has_worked) worked_at = now;
    if (!lingers || now - worked_at >= lingering_time || now - start >= longest_turn) break;
    spin_pause();
  }
  if (has_waiting()) return {.still_ready = true};
  --workers_;
  return {};
}

}  // namespace orrery::net
