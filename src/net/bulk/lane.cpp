#include "net/bulk/lane.hpp"

namespace orrery::net {
namespace {

constexpr std::size_t most_steps_per_piece = 8;

}  // namespace

void LaneBoard::expect(wire::MachineId machine, const SliceEnd& end) {
  const std::lock_guard lock(mutex_);
  expected_[machine.value].emplace(end.job.slice.value, end).first->second.is_target = true;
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

void LaneBoard::post(const Event& event) {
  {
    const std::lock_guard lock(mutex_);
    events_.push_back(event);
    has_events_.store(true);
  }
  if (control_asleep.exchange(false)) os::ring(doorbell);
}

void LaneBoard::take_events(std::vector<Event>& into) {
  into.clear();
  const std::lock_guard lock(mutex_);
  std::swap(into, events_);
  has_events_.store(false, std::memory_order_relaxed);
}

void LaneBoard::note_delivery(const Event& event) {
  if (event.kind == Event::Kind::sent) stranded_sources_.erase(event.number);
  if (event.kind == Event::Kind::released) stranded_targets_.erase(event.number);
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
  if (closed_) hang_up();
  release_ends();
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
    board_.poller.watch(throttle_->alarm(), EPOLLIN | EPOLLONESHOT, {os::Source::lane, number_});
  } else if (last == Step::broke) {
    board_.post({Event::Kind::broke, machine_, number_});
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
  if (in_turn_) return strand_ends();
  hang_up();
}

void Lane::strand_ends() {
  if (std::exchange(strands_, true)) return;
  for (const SliceEnd& end : in_use_) {
    if (end.late_users != nullptr) ++*end.late_users;
    if (may_wait_for(end)) board_.strand(end);
  }
}

void Lane::release_ends() {
  if (!std::exchange(strands_, false)) return;
  for (const SliceEnd& end : in_use_) {
    if (may_wait_for(end)) report_release(end);
    if (end.late_users != nullptr) --*end.late_users;
  }
  in_use_.clear();
}

void Lane::report_release(const SliceEnd& end) {
  board_.post(end.is_target ? Event{Event::Kind::released, machine_, end.job.slice.value}
                            : Event{Event::Kind::sent, machine_, end.job.slice_ack});
}

bool Lane::begin_use(const SliceEnd& end) {
  const std::lock_guard lock(use_);
  if (closed_ || recalled_) return false;
  in_use_.push_back(end);
  return true;
}

bool Lane::turn_to(const SliceEnd* end) {
  const std::lock_guard lock(use_);
  if (closed_ || recalled_) return false;
  turned_to_target_ = end != nullptr ? std::optional{end->is_target} : std::nullopt;
  return true;
}

bool Lane::recall_if(absl::FunctionRef<bool()> is_meant) {
  const std::lock_guard lock(use_);
  if (closed_ || recalled_ || !is_meant()) return false;
  recalled_ = true;
  for (const SliceEnd& end : in_use_) {
    if (!end.is_target && !(in_turn_ && may_wait_for(end))) report_release(end);
  }
  in_turn_ ? strand_ends() : in_use_.clear();
  return true;
}

std::optional<SliceEnd> Lane::claim(wire::SliceId slice) {
  const auto end = board_.claim(machine_, slice);
  return end && begin_use(*end) ? end : std::nullopt;
}

bool Lane::end_use() {
  const std::lock_guard lock(use_);
  if (closed_) return false;
  release_ends();
  in_use_.clear();
  turned_to_target_.reset();
  return !std::exchange(recalled_, false);
}

void SourceLane::start(Descriptor file, std::uint32_t seed) {
  const std::lock_guard lock(mutex_);
  file_ = std::move(file);
  seed_ = seed;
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
  return recall_if([&] { return slice_ == slice.value; });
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
  if (stands) board_.post({Event::Kind::sent, machine_, current_->job.slice_ack});
  current_.reset();
  return stands;
}

void SourceLane::end_turn() {
  const std::lock_guard lock(mutex_);
  has_turn_ = current_ || !waiting_.empty();
  if (has_turn_) await_room();
}

}  // namespace orrery::net
