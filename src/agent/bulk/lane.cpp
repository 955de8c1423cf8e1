#include "agent/bulk/lane.hpp"

namespace orrery::agent {
namespace {

constexpr std::size_t most_steps_per_piece = 8;

}  // namespace

void LaneBoard::expect(wire::MachineId machine, const SliceEnd& end) {
  const std::lock_guard lock(mutex_);
  expected_[machine.value].emplace(end.job.slice.value, end);
}

std::optional<SliceEnd> LaneBoard::claim(wire::MachineId machine, wire::SliceId slice) {
  const std::lock_guard lock(mutex_);
  const auto end = expected_[machine.value].extract(slice.value);
  return end ? std::optional{end.mapped()} : std::nullopt;
}

void LaneBoard::forget_all(wire::MachineId machine) {
  const std::lock_guard lock(mutex_);
  expected_.erase(machine.value);
}

void LaneBoard::note_stored(const core::SliceJob& job, std::uint64_t bytes) {
  if (!job.guarded) return;
  const std::lock_guard lock(mutex_);
  stored_bytes_[job.slice.value] += bytes;
}

std::uint64_t LaneBoard::take_stored_bytes(wire::SliceId slice) {
  const std::lock_guard lock(mutex_);
  const auto stored = stored_bytes_.extract(slice.value);
  return stored ? stored.mapped() : 0;
}

void LaneBoard::post(const LaneEvent& event) {
  {
    const std::lock_guard lock(mutex_);
    events_.push_back(event);
    has_events_.store(true);
  }
  if (control_asleep.exchange(false)) ring(doorbell);
}

void LaneBoard::take_events(std::vector<LaneEvent>& into) {
  into.clear();
  const std::lock_guard lock(mutex_);
  std::swap(into, events_);
  has_events_.store(false, std::memory_order_relaxed);
}

Lane::Turn Lane::take_turn(ByteSpan scratch, int pieces) {
  const std::lock_guard only_one(turn_);
  std::unique_lock lock(use_);
  if (closed_) return {};
  in_turn_ = true;
  lock.unlock();
  const Turn turn = move(scratch, pieces);
  lock.lock();
  in_turn_ = false;
  if (closed_) {
    file_ = {};
    release_sessions();
  }
  return turn;
}

Lane::Turn Lane::move(ByteSpan scratch, int pieces) {
  Step last = Step::moved;
  if (throttle_) scratch = throttle_->piece_of(scratch);
  // Short slices count for what they are, or each would cost a whole turn's system calls.
  for (std::size_t used = 0; last == Step::moved && !closed_ && used < pieces * scratch.size() &&
                             !(throttle_ && throttle_->rests());) {
    booked_bytes_ = 0;
    steps_.fetch_add(1, std::memory_order_relaxed);
    last = step(scratch);
    used += std::clamp(booked_bytes_, scratch.size() / most_steps_per_piece, scratch.size());
  }
  Turn turn{.rank_cpu_time = std::exchange(rank_cpu_time_, {})};
  if (throttle_ && throttle_->keeps_turn(last == Step::moved)) {
    board_.poller.watch(throttle_->alarm(), EPOLLIN | EPOLLONESHOT, {Source::lane, number_});
  } else if (last == Step::broke) {
    board_.post({LaneEvent::Kind::broke, machine_, number_});
  } else if (last == Step::waits) {
    end_turn();
  } else {
    turn.still_ready = true;
  }
  return turn;
}

Lane::Step Lane::book(const ipc::CourierLine::Moved& moved) {
  if (!moved.count) return Step::broke;
  book(*moved.count);
  rank_cpu_time_ += moved.rank_cpu_time;
  return moved.exhausted ? Step::waits : Step::moved;
}

void Lane::close() {
  const std::lock_guard lock(use_);
  closed_ = true;
  if (in_turn_) return detain_sessions();
  file_ = {};
  release_sessions();
}

void Lane::detain_sessions() {
  if (std::exchange(detains_, true)) return;
  for (const auto& [holdup, memory] : in_use_) {
    if (may_wait_for(holdup)) {
      holdup->enter();
      holdup->begin();
      holdup->cover(memory);
    } else {
      holdup->keep();
    }
  }
}

void Lane::release_sessions() {
  if (!std::exchange(detains_, false)) return;
  for (const auto& [holdup, memory] : in_use_)
    may_wait_for(holdup) ? holdup->leave() : holdup->let_go();
}

bool Lane::begin_use(const SliceEnd& end) {
  const std::lock_guard lock(use_);
  if (closed_ || recalled_) return false;
  if (end.holdup != nullptr) in_use_.emplace_back(end.holdup, end.job.memory);
  return true;
}

bool Lane::turn_to(const SliceEnd* end) {
  const std::lock_guard lock(use_);
  if (closed_ || recalled_) return false;
  turned_to_ = end != nullptr ? end->holdup : nullptr;
  return true;
}

bool Lane::recall_if(absl::FunctionRef<bool()> is_meant) {
  const std::lock_guard lock(use_);
  if (closed_ || recalled_ || !is_meant()) return false;
  recalled_ = true;
  in_turn_ ? detain_sessions() : in_use_.clear();
  return true;
}

std::optional<SliceEnd> Lane::claim(wire::SliceId slice) {
  const auto end = board_.claim(machine_, slice);
  return end && begin_use(*end) ? end : std::nullopt;
}

bool Lane::end_use() {
  const std::lock_guard lock(use_);
  if (closed_) return !recalled_;
  release_sessions();
  in_use_.clear();
  turned_to_ = nullptr;
  return !std::exchange(recalled_, false);
}

void SourceLane::start(Descriptor file) {
  const std::lock_guard lock(mutex_);
  file_ = std::move(file);
  request_turn(EPOLLOUT);
}

void SourceLane::push(const SliceEnd& source) {
  backlog_bytes_ += source.job.memory.length;
  const std::lock_guard lock(mutex_);
  waiting_.push_back(source);
  if (!std::exchange(has_turn_, true)) request_turn(EPOLLOUT);
}

std::optional<wire::SliceId> SourceLane::mark_stuck() {
  const std::uint64_t slice = slice_;
  if (slice == 0 || std::exchange(stuck_slice_, slice) == slice) return std::nullopt;
  return wire::SliceId{slice};
}

bool SourceLane::recall(wire::SliceId slice) {
  std::uint64_t slice_ack = 0;
  const auto is_under_way = [&] {
    if (slice_ != slice.value) return false;
    slice_ack = slice_ack_;
    return true;
  };
  if (!recall_if(is_under_way)) return false;
  board_.post({LaneEvent::Kind::sent, machine_, slice_ack});
  return true;
}

std::deque<SliceEnd> SourceLane::take_waiting() {
  const std::lock_guard lock(mutex_);
  for (const SliceEnd& source : waiting_) backlog_bytes_ -= source.job.memory.length;
  return std::exchange(waiting_, {});
}

SliceEnd* SourceLane::current() {
  if (current_) return &*current_;
  std::unique_lock lock(mutex_);
  if (waiting_.empty() || !begin_use(waiting_.front())) return nullptr;
  current_ = waiting_.front();
  slice_ack_ = current_->job.slice_ack;
  slice_ = current_->job.slice.value;
  waiting_.pop_front();
  lock.unlock();
  current_->look_for_direct_way();
  return &*current_;
}

bool SourceLane::finish_current() {
  // In this order, a late recall can't be taken for one of the next slice.
  slice_ = 0;
  const bool stands = end_use();
  backlog_bytes_ -= current_->job.memory.length;
  if (stands) board_.post({LaneEvent::Kind::sent, machine_, current_->job.slice_ack});
  current_.reset();
  return stands;
}

void SourceLane::end_turn() {
  const std::lock_guard lock(mutex_);
  has_turn_ = current_ || !waiting_.empty();
  if (has_turn_) request_turn(EPOLLOUT);
}

}  // namespace orrery::agent
