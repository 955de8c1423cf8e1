#include "rank/collective/collective_queue.hpp"

namespace orrery::rank {

void CollectiveQueue::push(Entry& entry) {
  const std::lock_guard held(lock_);
  entry.previous_ = std::exchange(last_, &entry);
  entry.next_ = nullptr;
  if (entry.previous_ != nullptr) entry.previous_->next_ = &entry;
  entry.is_first_.store(entry.previous_ == nullptr, std::memory_order_relaxed);
}

CollectiveQueue::Entry* CollectiveQueue::remove(Entry& entry) {
  const std::lock_guard held(lock_);
  (entry.next_ != nullptr ? entry.next_->previous_ : last_) = entry.previous_;
  if (entry.previous_ != nullptr) {
    entry.previous_->next_ = entry.next_;
    return nullptr;
  }
  if (entry.next_ != nullptr) entry.next_->is_first_.store(true, std::memory_order_release);
  return entry.next_;
}

bool CollectiveQueue::empty() {
  const std::lock_guard held(lock_);
  return last_ == nullptr;
}

void CollectiveQueue::settle_oldest_detached() {
  detached_[settled_++].receive.reset();
  if (2 * settled_ < detached_.size()) return;
  detached_.erase(detached_.begin(),
                  detached_.begin() + static_cast<std::ptrdiff_t>(std::exchange(settled_, 0)));
}

std::byte* CollectiveQueue::scratch(std::size_t length) {
  if (length > scratch_bytes_) {
    scratch_ = std::make_unique_for_overwrite<Line[]>(length / sizeof(Line) + 1);
    scratch_bytes_ = length;
  }
  return reinterpret_cast<std::byte*>(scratch_.get());
}

std::unique_ptr<CollectiveQueue::Line[]> CollectiveQueue::take_scratch() {
  scratch_bytes_ = 0;
  return std::move(scratch_);
}

bool CollectiveQueue::is_in_doubt() const {
  return has_gap() || std::ranges::any_of(detached(), [](const Detached& check) {
           const RequestState& receive = *check.receive;
           return !receive.finished() || receive.cause != Cause::none ||
                  !collective::have_same_kind_and_root({receive.completion.immediate},
                                                       check.expected);
         });
}

}  // namespace orrery::rank
