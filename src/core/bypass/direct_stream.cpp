#include "core/bypass/direct_stream.hpp"

#include "base/checksum.hpp"

namespace orrery::core {
namespace {

std::uint32_t checksum_of(const wire::DirectRecord& record, std::uint32_t seed) {
  return checksum(bytes_of(record).subspan(sizeof(record.checksum)), seed);
}

}  // namespace

void DirectStream::add(wire::DirectRecord record, ByteView payload) {
  record.length = static_cast<std::uint32_t>(payload.size());
  record.payload_checksum = checksum(payload);
  record.checksum = checksum_of(record, outgoing_seed_);
  keep(bytes_of(record));
  if (payload.size() > longest_gathered || unsent_.size() + payload.size() > most_gathered)
    return send_with(payload);
  keep(payload);
}

void DirectStream::keep(ByteView bytes) {
  std::byte* start = unsent_.empty() ? outgoing_.data() : unsent_.data();
  copy_bytes(start + unsent_.size(), bytes);
  unsent_ = {start, unsent_.size() + bytes.size()};
}

void DirectStream::send_with(ByteView tail) {
  const auto count = sockets_.send(place_, unsent_, tail);
  is_broken_ |= !count;
  const std::size_t of_kept = std::min(count.value_or(0), unsent_.size());
  unsent_ = unsent_.subspan(of_kept);
  keep(tail.subspan(count.value_or(0) - of_kept));
  is_clogged_ = !unsent_.empty();
}

/// The header is checked by itself, or a damaged length could have the stream wait for ever.
std::optional<DirectStream::Incoming> DirectStream::front() {
  wire::DirectRecord record;
  if (front_ || !fill_to(sizeof(record))) return front_;
  std::memcpy(&record, &(*incoming_)[read_start_], sizeof(record));
  is_broken_ |= record.checksum != checksum_of(record, incoming_seed_) ||
                record.length > wire::direct_payload_limit;
  if (!fill_to(sizeof(record) + record.length)) return std::nullopt;
  const ByteView payload =
      ByteView{*incoming_}.subspan(read_start_ + sizeof(record), record.length);
  is_broken_ |= record.payload_checksum != checksum(payload);
  if (!is_broken_) front_ = {record, payload};
  return front_;
}

void DirectStream::pop() {
  read_start_ += sizeof(wire::DirectRecord) + front_->payload.size();
  if (read_start_ == read_end_) read_start_ = read_end_ = 0;
  front_.reset();
}

bool DirectStream::fill_to(std::size_t length) {
  if (is_broken_) return false;
  if (read_end_ - read_start_ < length && may_have_more_) {
    read_end_ -= read_start_;
    if (read_start_ > 0)
      std::memmove(incoming_->data(), &(*incoming_)[std::exchange(read_start_, 0)], read_end_);
    const auto count = sockets_.receive(place_, ByteSpan{*incoming_}.subspan(read_end_));
    is_broken_ = !count;
    read_end_ += count.value_or(0);
    may_have_more_ = read_end_ == incoming_->size();
  }
  return read_end_ - read_start_ >= length;
}

}  // namespace orrery::core
