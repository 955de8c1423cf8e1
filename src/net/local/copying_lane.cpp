#include "net/local/copying_lane.hpp"

namespace orrery::net {

Lane::Step CopyingLane::step(ByteSpan scratch) {
  SliceEnd* source = current();
  if (source == nullptr) return Step::waits;
  const core::SliceJob& job = source->job;
  if (copied_ == 0) target_ = claim(job.slice);
  if (is_closed()) return Step::waits;
  if (!target_) {
    finish_current();  // It has been recalled.
    return Step::moved;
  }
  ORRERY_INVARIANT(target_->job.memory.length == job.memory.length);
  if (turn_to(source)) source->review_direct_way();
  if (source->direct != nullptr && turn_to(&*target_))
    copied_ == 0 ? target_->look_for_direct_way() : target_->review_direct_way();

  const auto helped = copy_through_ranks(*source, pieces_per_errand * scratch.size());
  const Cause cause = helped ? *helped : copy_in_agent(*source, scratch);
  if (cause == Cause::none && copied_ < job.memory.length) return Step::moved;

  const Event landed{Event::Kind::landed, machine_, job.slice.value, cause, job.registered};
  copied_ = 0;
  if (finish_current()) board_.post(landed);
  return Step::moved;
}

/// Nothing if the agent has to copy the next piece itself, or can do that as cheaply.
std::optional<Cause> CopyingLane::copy_through_ranks(const SliceEnd& source, std::size_t most) {
  const std::size_t length = std::min(source.job.memory.length - copied_, most);
  if (!turn_to(&source) || !source.suits_courier(length) || !target_->suits_courier(length) ||
      source.direct != nullptr || !may_read_late()) {
    return std::nullopt;
  }
  const auto moved = source.couriers->copy(
      source.job.memory.part(copied_, length), *target_->couriers,
      target_->job.memory.address + copied_, [&] { return turn_to(&*target_); });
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

/// No call may wait for one rank's page while it can still change the other's memory.
Cause CopyingLane::copy(const SliceEnd& source, ByteSpan piece) {
  if (!turn_to(nullptr)) return Cause::cancelled;
  const std::byte* from = source.direct;
  if (from != nullptr && target_->direct != nullptr) {
    copy_bytes(target_->direct + copied_, {from + copied_, piece.size()});
    return Cause::none;
  }
  if (from != nullptr && may_read_late()) return store({from + copied_, piece.size()});
  if (!turn_to(&source)) return Cause::cancelled;
  board_.staged_bytes += piece.size();
  const wire::SourceState state = source.read(copied_, piece);
  return state == wire::SourceState::intact ? store(piece) : slice_outcome(state, false);
}

Cause CopyingLane::store(ByteView bytes) {
  if (!turn_to(&*target_)) return Cause::cancelled;
  return slice_outcome(wire::SourceState::intact,
                       target_->memory->write(target_->job.memory.address + copied_, bytes));
}

}  // namespace orrery::net
