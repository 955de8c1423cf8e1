#include "agent/bulk/tcp_lanes.hpp"

#include <algorithm>

#include "os/socket.hpp"

namespace orrery::agent {
namespace {

constexpr std::size_t least_appetite = 32 * kibibyte;

wire::SliceHeader header_of(const core::SliceJob& job) {
  return {job.slice, static_cast<std::uint32_t>(job.memory.length), job.registered ? 1U : 0U};
}

/// Counts the next `most` of the bytes moved towards `progress`, and returns how many there were.
std::size_t share_out(std::size_t& moved, std::size_t most, std::size_t& progress) {
  const std::size_t share = std::min(moved, most);
  moved -= share;
  progress += share;
  return share;
}

}  // namespace

Lane::Step SendingLane::step(ByteSpan scratch) {
  SliceEnd* source = current();
  if (source == nullptr) return Step::waits;
  source->review_direct_way();
  if (const auto step = lend(*source, pieces_per_errand * scratch.size())) return *step;
  const std::size_t length = source->job.memory.length;
  const ByteView piece = next_piece(*source, scratch);
  const wire::SliceHeader header = header_of(source->job);
  const wire::SliceTrailer trailer{state_};
  const bool last = body_sent_ + piece.size() == length;
  const std::array parts{bytes_of(header).subspan(header_sent_), piece,
                         last ? bytes_of(trailer).subspan(trailer_sent_) : ByteView{}};

  auto sent = os::send_parts(file_, parts);
  if (!sent) return Step::broke;
  share_out(*sent, parts[0].size(), header_sent_);
  const std::size_t taken = share_out(*sent, piece.size(), body_sent_);
  share_out(*sent, parts[2].size(), trailer_sent_);
  book(taken);
  if (source->direct == nullptr) board_.staged_bytes += taken;

  const bool full = taken < piece.size() || (last && trailer_sent_ < sizeof(trailer));
  adapt_appetite(taken, full);
  if (trailer_sent_ == sizeof(trailer)) {
    header_sent_ = body_sent_ = trailer_sent_ = 0;
    state_ = wire::SourceState::intact;
    finish_current();
  }
  return full ? Step::waits : Step::moved;
}

/// Sends the rank's own pages. Nothing if the next piece has to be copied instead.
std::optional<Lane::Step> SendingLane::lend(const SliceEnd& source, std::size_t most) {
  const std::size_t length = std::min({source.job.memory.length - body_sent_, most, appetite_});
  if (!source.job.may_lend || state_ != wire::SourceState::intact || !source.suits_courier(length))
    return std::nullopt;
  if (header_sent_ < sizeof(wire::SliceHeader)) {
    const wire::SliceHeader header = header_of(source.job);
    const auto sent = os::send_some(file_, bytes_of(header).subspan(header_sent_), MSG_MORE);
    if (!sent) return Step::broke;
    if ((header_sent_ += *sent) < sizeof(header)) return Step::waits;
  }
  const auto moved = source.couriers->send(file_, source.job.memory.part(body_sent_, length));
  if (!moved) return std::nullopt;
  body_sent_ += moved->count.value_or(0);
  adapt_appetite(moved->count.value_or(0), moved->exhausted);
  return book(*moved);
}

void SendingLane::adapt_appetite(std::size_t taken, bool full) {
  appetite_ = std::max(2 * taken, full ? least_appetite : appetite_);
}

ByteView SendingLane::next_piece(const SliceEnd& source, ByteSpan scratch) {
  const std::size_t length = std::min(source.job.memory.length - body_sent_, scratch.size());
  if (const std::byte* direct = source.direct) return {direct + body_sent_, length};
  const ByteSpan piece = scratch.first(std::min(length, appetite_));
  if (state_ == wire::SourceState::intact) state_ = source.read(body_sent_, piece);
  // The scratch still holds another rank's bytes.
  if (state_ != wire::SourceState::intact) std::ranges::fill(piece, std::byte{0});
  return piece;
}

ReceivingLane::ReceivingLane(LaneBoard& board, wire::MachineId machine, std::uint64_t number,
                             Descriptor socket)
    : Lane(board, machine, number) {
  file_ = std::move(socket);
}

Lane::Step ReceivingLane::step(ByteSpan scratch) {
  if (header_read_ < sizeof(header_)) {
    if (const Step step = read_header(); step != Step::moved) return step;
  }
  if (target_) target_->review_direct_way();
  if (const auto step = hand_to_courier(pieces_per_errand * scratch.size())) return *step;
  const Step step = read_body(scratch);
  if (trailer_read_ < sizeof(trailer_)) return step;

  if (held_) place_held();
  end_use();
  if (target_) {
    const Cause cause = slice_outcome(trailer_.source, placed_);
    board_.post({LaneEvent::Kind::landed, machine_, header_.slice.value, cause,
                 header_.registered != 0, book(0)});
  }
  header_read_ = body_read_ = trailer_read_ = 0;
  return Step::moved;
}

Lane::Step ReceivingLane::read_header() {
  const auto count = os::receive_some(file_, writable_bytes_of(header_).subspan(header_read_));
  if (!count) return Step::broke;
  header_read_ += *count;
  if (header_read_ < sizeof(header_)) return Step::waits;
  target_ = claim(header_.slice);
  placed_ = true;
  if (target_ && target_->job.memory.length != header_.length) return Step::broke;
  if (target_ && !target_->job.guarded) target_->look_for_direct_way();
  if (target_ && target_->job.guarded)
    held_ = std::make_unique_for_overwrite<std::byte[]>(header_.length);
  return Step::moved;
}

void ReceivingLane::place_held() {
  const auto held = std::move(held_);
  if (trailer_.source != wire::SourceState::intact) return;
  placed_ = target_->memory->write(target_->job.memory.address, {held.get(), header_.length});
  if (placed_) board_.note_stored(target_->job, header_.length);
  board_.staged_bytes += header_.length;
}

/// Nothing if the next piece has to be staged instead, or needs no courier.
std::optional<Lane::Step> ReceivingLane::hand_to_courier(std::size_t most) {
  const std::size_t length = std::min(header_.length - body_read_, most);
  if (!target_ || !placed_ || held_ || !target_->suits_courier(length) ||
      target_->direct != nullptr) {
    return std::nullopt;
  }
  const auto moved =
      target_->couriers->receive(file_, target_->job.memory.part(body_read_, length));
  if (!moved) return std::nullopt;
  body_read_ += moved->count.value_or(0);
  placed_ = moved->placed;
  return book(*moved);
}

Lane::Step ReceivingLane::read_body(ByteSpan scratch) {
  const std::size_t offset = body_read_;
  const std::size_t length = std::min(header_.length - offset, scratch.size());
  std::byte* direct = target_ && !held_ ? target_->direct : held_.get();
  const bool last = offset + length == header_.length;
  const std::array parts{
      direct != nullptr ? ByteSpan{direct + offset, length} : scratch.first(length),
      last ? writable_bytes_of(trailer_).subspan(trailer_read_) : ByteSpan{}};

  auto received = os::receive_parts(file_, parts);
  if (!received) return Step::broke;
  const std::size_t taken = share_out(*received, length, body_read_);
  share_out(*received, parts[1].size(), trailer_read_);
  book(taken);
  if (target_ && direct == nullptr) {
    placed_ = placed_ &&
              target_->memory->write(target_->job.memory.address + offset, scratch.first(taken));
    board_.staged_bytes += taken;
  }
  return taken == length && !last ? Step::moved : Step::waits;
}

}  // namespace orrery::agent
