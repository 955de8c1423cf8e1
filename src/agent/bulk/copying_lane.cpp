#include "agent/bulk/copying_lane.hpp"

namespace orrery::agent {

Lane::Step CopyingLane::step(ByteSpan scratch) {
  const SliceEnd* source = current();
  if (source == nullptr) return Step::waits;
  const core::SliceJob& job = source->job;
  if (copied_ == 0) target_ = claim(job.slice);
  if (is_closed()) return Step::waits;
  ORRERY_INVARIANT(target_ && target_->job.memory.length == job.memory.length);

  const auto helped = copy_through_ranks(*source, pieces_per_errand * scratch.size());
  const Cause cause = helped ? *helped : copy_in_agent(*source, scratch);
  if (cause == Cause::none && copied_ < job.memory.length) return Step::moved;

  const LaneEvent landed{LaneEvent::Kind::landed, machine_, job.slice.value, cause, job.registered};
  copied_ = 0;
  finish_current();
  board_.post(landed);
  return Step::moved;
}

/// Nothing if the agent has to copy the next piece itself, or can do that as cheaply.
std::optional<Cause> CopyingLane::copy_through_ranks(const SliceEnd& source, std::size_t most) {
  const std::size_t length = std::min(source.job.memory.length - copied_, most);
  if (!source.suits_courier(length) || !target_->suits_courier(length) ||
      source.direct() != nullptr || target_->direct() != nullptr) {
    return std::nullopt;
  }
  const auto moved =
      source.couriers->copy(source.job.memory.part(copied_, length), *target_->couriers,
                            target_->job.memory.address + copied_);
  if (!moved) return std::nullopt;
  copied_ += moved->count.value_or(0);
  book(*moved);
  return slice_outcome(wire::SourceState::intact, moved->placed);
}

Cause CopyingLane::copy_in_agent(const SliceEnd& source, ByteSpan scratch) {
  const ByteSpan piece =
      scratch.first(std::min(source.job.memory.length - copied_, scratch.size()));
  const Cause cause = copy(source, piece);
  copied_ += piece.size();
  book(piece.size());
  return cause;
}

Cause CopyingLane::copy(const SliceEnd& source, ByteSpan piece) {
  const std::uint64_t to = target_->job.memory.address + copied_;
  if (std::byte* direct = target_->direct()) {
    return slice_outcome(source.read(copied_, {direct + copied_, piece.size()}), true);
  }
  if (const std::byte* direct = source.direct()) {
    return slice_outcome(wire::SourceState::intact,
                         target_->memory->write(to, {direct + copied_, piece.size()}));
  }
  board_.staged_bytes += piece.size();
  const wire::SourceState state = source.read(copied_, piece);
  return slice_outcome(state,
                       state == wire::SourceState::intact && target_->memory->write(to, piece));
}

}  // namespace orrery::agent
