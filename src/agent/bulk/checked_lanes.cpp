#include "agent/bulk/checked_lanes.hpp"

namespace orrery::agent {

Lane::Step CheckedSendingLane::step(ByteSpan scratch) {
  const SliceEnd* source = current();
  if (source == nullptr) return Step::waits;
  if (!writer_.backed_up())
    stage(*source, std::min<std::size_t>(scratch.size(), wire::piece_limit));
  const auto sent = writer_.drain(file_);
  if (!sent) return Step::broke;
  book(*sent);
  if (writer_.backed_up()) return Step::waits;
  if (staged_ == source->job.memory.length) {
    staged_ = 0;
    finish_current();
  }
  return Step::moved;
}

void CheckedSendingLane::stage(const SliceEnd& source, std::size_t most) {
  const core::SliceJob& job = source.job;
  const std::size_t length = std::min(job.memory.length - staged_, most);
  const ByteSpan record = writer_.begin(sizeof(wire::SlicePiece) + length);
  const wire::SourceState state = source.read(staged_, record.last(length));
  const bool intact = state == wire::SourceState::intact;
  // The buffer still holds another rank's bytes.
  if (!intact) std::ranges::fill(record, std::byte{0});
  const wire::SlicePiece piece{job.slice, static_cast<std::uint32_t>(job.memory.length),
                               job.registered, state};
  copy_bytes(record.data(), bytes_of(piece));
  writer_.seal();
  staged_ = intact ? staged_ + length : job.memory.length;
  board_.staged_bytes += length;
}

CheckedReceivingLane::CheckedReceivingLane(LaneBoard& board, wire::MachineId machine,
                                           std::uint64_t number, Descriptor socket)
    : Lane(board, machine, number) {
  file_ = std::move(socket);
}

Lane::Step CheckedReceivingLane::step(ByteSpan) {
  while (true) {
    const auto count = reader_.receive(file_);
    if (!count) return Step::broke;
    if (*count == 0) return Step::waits;
    book(*count);
    if (const auto record = reader_.next()) return place(*record) ? Step::moved : Step::broke;
    if (reader_.corrupt()) {
      warn_of_corruption(machine_);
      return Step::broke;
    }
  }
}

/// False if the peer has broken the protocol.
bool CheckedReceivingLane::place(ByteView record) {
  const auto piece = take<wire::SlicePiece>(record);
  if (!piece) return false;
  if (!first_) {
    first_ = piece;
    target_ = claim(piece->slice);
    offset_ = 0;
    placed_ = true;
  }
  const std::size_t length = first_->slice_length;
  if (piece->slice != first_->slice || record.size() > length - offset_ ||
      (target_ && target_->job.memory.length != length)) {
    return false;
  }
  const bool intact = piece->source == wire::SourceState::intact;
  if (target_ && intact) {
    placed_ = placed_ && target_->memory->write(target_->job.memory.address + offset_, record);
    if (placed_) board_.note_stored(target_->job, record.size());
    board_.staged_bytes += record.size();
  }
  offset_ += record.size();
  if (intact && offset_ < length) return true;

  first_.reset();
  end_use();
  if (target_) {
    board_.post({LaneEvent::Kind::landed, machine_, piece->slice.value,
                 slice_outcome(piece->source, placed_), piece->registered != 0, book(0)});
  }
  return true;
}

}  // namespace orrery::agent
