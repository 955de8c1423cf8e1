#include "net/tcp/tcp_lanes.hpp"

#include <algorithm>

#include "net/tcp/checked_stream.hpp"
#include "os/socket.hpp"

#include "os/send_progress.hpp"
extern "C" { __attribute__((weak)) volatile long path_queue_us; }
namespace orrery::net {
const bool knob_old = getenv("X_OLD");
const bool knob_queue = getenv("X_QUEUE");
namespace {

constexpr std::size_t least_appetite = 32 * kibibyte;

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
  if (!slice_) begin(source->job);
  source->review_direct_way();
  if (const auto step = lend(*source, pieces_per_errand * scratch.size())) return *step;
  return send_piece(*source, scratch);
}

/// A region may change while it is read, so only the copy that is sent can be summed.
void SendingLane::begin(const core::SliceJob& job) {
  const wire::SliceHeader header{job.slice, static_cast<std::uint32_t>(job.memory.length),
                                 job.registered ? 1U : 0U, job.remote_key};
  slice_ = {.header = wire::Sealed<wire::SliceHeader>::of(header, seed_),
            .sum = summing_.begin(job),
            .in_place = summing_.allows_in_place() && (job.is_constant || !summing_.enabled)};
}

/// Sends the rank's own pages. Nothing if the next piece has to be copied instead.
std::optional<Lane::Step> SendingLane::lend(const SliceEnd& source, std::size_t most) {
  Slice& slice = *slice_;
  const wire::Extent memory = source.job.memory;
  const std::size_t length = std::min({memory.length - slice.body_sent, most, appetite_});
  if (!source.job.may_lend || !slice.in_place || slice.state != wire::SourceState::intact ||
      !source.suits_courier(length)) {
    return std::nullopt;
  }
  if (slice.header_sent < sizeof(slice.header)) {
    const ByteView rest = bytes_of(slice.header).subspan(slice.header_sent);
    const auto sent = os::send_some(file_, rest, MSG_MORE);
    if (!sent) return Step::broke;
    if ((slice.header_sent += *sent) < sizeof(slice.header)) return Step::waits;
  }
  const auto moved = source.couriers->send(file_, memory.part(slice.body_sent, length),
                                           slice.sum ? &*slice.sum : nullptr);
  if (!moved) return std::nullopt;
  slice.body_sent += moved->count.value_or(0);
  adapt_appetite(moved->count.value_or(0), moved->exhausted);
  return book(*moved);
}

Lane::Step SendingLane::send_piece(const SliceEnd& source, ByteSpan scratch) {
  Slice& slice = *slice_;
  const std::uint64_t address = source.job.memory.address + slice.body_sent;
  const ByteView piece = next_piece(source, scratch);
  const bool last = slice.body_sent + piece.size() == source.job.memory.length;
  // The trailer leaves with the last piece, so its sum counts on the socket to take all of that.
  auto final_sum = last ? slice.sum : std::nullopt;
  if (final_sum) final_sum->add(address, piece);
  const auto trailer = wire::Sealed<wire::SliceTrailer>::of(
      {.source = slice.state, .sum = final_sum ? final_sum->value : 0}, seed_);
  const std::array parts{bytes_of(slice.header).subspan(slice.header_sent), piece,
                         last ? bytes_of(trailer).subspan(slice.trailer_sent) : ByteView{}};

  auto sent = os::send_parts(file_, parts);
  if (!sent) return Step::broke;
  share_out(*sent, parts[0].size(), slice.header_sent);
  const std::size_t taken = share_out(*sent, piece.size(), slice.body_sent);
  share_out(*sent, parts[2].size(), slice.trailer_sent);
  book(taken);
  if (piece.data() == scratch.data()) board_.staged_bytes += taken;
  if (final_sum && taken == piece.size()) slice.sum = final_sum;
  if (slice.sum) slice.sum->add(address, piece.first(taken));

  const bool full = taken < piece.size() || (last && slice.trailer_sent < sizeof(trailer));
  adapt_appetite(taken, full);
  if (slice.trailer_sent == sizeof(trailer)) {
    slice_.reset();
    if (knob_queue) path_queue_us = (path_queue_us + os::Flow::of(file_).queue_us) / 2;
    finish_current();
  }
  return full ? Step::waits : Step::moved;
}

ByteView SendingLane::next_piece(const SliceEnd& source, ByteSpan scratch) {
  Slice& slice = *slice_;
  const std::size_t length = std::min(source.job.memory.length - slice.body_sent, scratch.size());
  if (source.direct != nullptr && slice.in_place) return {source.direct + slice.body_sent, length};
  const ByteSpan piece = scratch.first(std::min(length, appetite_));
  if (source.direct != nullptr) {
    copy_bytes(piece.data(), {source.direct + slice.body_sent, piece.size()});
  } else if (slice.state == wire::SourceState::intact) {
    slice.state = source.read(slice.body_sent, piece);
  }
  // The scratch still holds another rank's bytes.
  if (slice.state != wire::SourceState::intact) std::ranges::fill(piece, std::byte{0});
  return piece;
}

void SendingLane::adapt_appetite(std::size_t taken, bool full) {
  appetite_ = std::max(2 * taken, full ? least_appetite : appetite_);
}

ReceivingLane::ReceivingLane(LaneBoard& board, wire::MachineId machine, std::uint64_t number,
                             Descriptor socket, std::uint32_t seed, Summing summing)
    : Lane(board, machine, number), summing_(summing) {
  file_ = std::move(socket);
  seed_ = seed;
}

Lane::Step ReceivingLane::step(ByteSpan scratch) {
  if (slice_.target) slice_.target->review_direct_way();
  if (slice_.header_read < sizeof(slice_.header)) {
    if (const Step step = read_header(); step != Step::moved) return step;
  }
  if (const auto step = hand_to_courier(pieces_per_errand * scratch.size())) return *step;
  const Step step = read_body(scratch);
  return slice_.trailer_read < sizeof(slice_.trailer) ? step : finish();
}

/// A link brings a slice packet by packet, and each turn costs wake-ups of a worker and a courier.
/// So while ranks compute, the next is taken only for a pipeful, or for all that is left.
void ReceivingLane::end_turn() {
  const std::size_t missing =
      slice_.length() - slice_.body_read + sizeof(slice_.trailer) - slice_.trailer_read;
  const bool gathers = slice_.header_read == sizeof(slice_.header) && (!knob_old && saves_turns());
  const std::size_t mark = gathers ? std::min(missing, ipc::CourierLine::pipe_bytes) : 1;
  if (std::exchange(low_water_mark_, mark) != mark) os::set_low_water_mark(file_, mark);
  request_turn(EPOLLIN);
}

Lane::Step ReceivingLane::read_header() {
  const auto count =
      os::receive_some(file_, writable_bytes_of(slice_.header).subspan(slice_.header_read));
  if (!count) return Step::broke;
  slice_.header_read += *count;
  return slice_.header_read < sizeof(slice_.header) ? Step::waits : begin();
}

Lane::Step ReceivingLane::begin() {
  if (!slice_.header.is_sound(seed_)) return break_for_damage();
  slice_.target = claim(slice_.header.content.slice);
  if (!slice_.target) return Step::moved;
  const core::SliceJob& job = slice_.target->job;
  if (job.memory.length != slice_.length() || job.remote_key != slice_.header.content.remote_key)
    return Step::broke;
  slice_.sum = summing_.begin(job);
  // A write to a fine-grained layout can't be corrected, so its bytes too are checked first.
  const bool is_held = job.guarded || wire::is_fine_grained(job.memory.address);
  slice_.in_place = !is_held && summing_.allows_in_place();
  if (slice_.in_place) slice_.target->look_for_direct_way();
  if (is_held) slice_.held = std::make_unique_for_overwrite<std::byte[]>(slice_.length());
  return Step::moved;
}

/// Nothing if the next piece has to be staged instead, or needs no courier.
std::optional<Lane::Step> ReceivingLane::hand_to_courier(std::size_t most) {
  const std::size_t length = std::min(slice_.length() - slice_.body_read, most);
  const std::optional<SliceEnd>& target = slice_.target;
  if (!slice_.in_place || !slice_.placed || !target->suits_courier(length) ||
      target->direct != nullptr) {
    return std::nullopt;
  }
  auto moved = target->couriers->receive(file_, target->job.memory.part(slice_.body_read, length),
                                         slice_.sum ? &*slice_.sum : nullptr);
  if (!moved) return std::nullopt;
  slice_.body_read += moved->count.value_or(0);
  slice_.placed = moved->placed;
  moved->exhausted |= moved->count < length && (!knob_old && saves_turns());
  return book(*moved);
}

Lane::Step ReceivingLane::read_body(ByteSpan scratch) {
  const std::size_t offset = slice_.body_read;
  const std::size_t length = std::min(slice_.length() - offset, scratch.size());
  std::byte* direct = place();
  const bool last = offset + length == slice_.length();
  const std::array parts{
      direct != nullptr ? ByteSpan{direct + offset, length} : scratch.first(length),
      last ? writable_bytes_of(slice_.trailer).subspan(slice_.trailer_read) : ByteSpan{}};

  auto received = os::receive_parts(file_, parts);
  if (!received) return Step::broke;
  const ByteView piece = parts[0].first(share_out(*received, length, slice_.body_read));
  share_out(*received, parts[1].size(), slice_.trailer_read);
  take_piece(offset, piece, direct == nullptr);
  return piece.size() == length && !last ? Step::moved : Step::waits;
}

void ReceivingLane::take_piece(std::size_t offset, ByteView piece, bool is_staged) {
  book(piece.size());
  if (!slice_.target || !slice_.placed) return;
  const std::uint64_t address = slice_.target->job.memory.address + offset;
  if (slice_.sum) slice_.sum->add(address, piece);
  if (!is_staged) return;
  slice_.placed = slice_.target->memory->write(address, piece);
  board_.staged_bytes += piece.size();
}

/// The bytes of a slice that fails anyway are not checked. A held slice is stored only now.
Lane::Step ReceivingLane::finish() {
  if (!slice_.trailer.is_sound(seed_)) return break_for_damage();
  const wire::SliceTrailer& trailer = slice_.trailer.content;
  const bool intact = trailer.source == wire::SourceState::intact;
  if (intact && slice_.placed && slice_.sum && slice_.sum->value != trailer.sum) {
    return break_for_damage(summing_.allows_in_place()
                                ? "; a buffer that changes during its transfer looks the same"
                                : "");
  }
  if (intact && slice_.held) {
    const SliceEnd& target = *slice_.target;
    slice_.placed =
        target.memory->write(target.job.memory.address, {slice_.held.get(), slice_.length()});
    if (slice_.placed) board_.note_stored(target.job, slice_.length());
    board_.staged_bytes += slice_.length();
  }
  end_use();
  if (slice_.target) {
    const wire::SliceHeader& header = slice_.header.content;
    board_.post({Event::Kind::landed, machine_, header.slice.value,
                 slice_outcome(trailer.source, slice_.placed), header.registered != 0, book(0)});
  }
  slice_ = {};
  return Step::moved;
}

Lane::Step ReceivingLane::break_for_damage(std::string_view remark) {
  warn_of_damage(machine_, remark);
  board_.post({Event::Kind::lane_damaged, machine_, number()});
  return Step::broke;
}

}  // namespace orrery::net
