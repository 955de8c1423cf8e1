#include "mpi/pml/stream.hpp"

#include <algorithm>
#include <atomic>

#include "mpi/pml/peers.hpp"

namespace orrery::mpi::pml {
namespace {

// Below this bit, a stream's name has its length and then a sequence number.
constexpr std::uint64_t header_bit = std::uint64_t{1} << 60;
constexpr std::uint64_t sequence_numbers = 1 << 20;

std::size_t length_in(std::uint64_t name) {
  return name % header_bit / sequence_numbers;
}

}  // namespace

bool Stream::suits(const Payload& payload) {
  return payload.length() > longest_packed_whole && !payload.contiguous() &&
         payload.length() < header_bit / sequence_numbers;
}

std::uint64_t Stream::name_for(std::size_t length) {
  static std::atomic<std::uint64_t> streams = 0;
  return synchronous_bit | header_bit | length * sequence_numbers | ++streams % sequence_numbers;
}

bool Stream::is_header(const Completion& message) {
  return (message.immediate & header_bit) != 0;
}

std::size_t Stream::length_of(const Completion& message) {
  return is_header(message) ? length_in(message.immediate) : message.length;
}

Stream::Stream(const Route& route, const Payload& payload, std::span<std::byte> bytes)
    : route_(route), bytes_(bytes), length_(length_in(route.name)) {
  if (payload.is_staged()) convertor_.emplace(payload, route.sending);
}

std::optional<Cause> Stream::advance() {
  for (; !in_flight_.empty() && in_flight_.front().test(); in_flight_.pop_front(), ++ended_) {
    const Result<Completion> outcome = in_flight_.front().wait();
    if (!outcome && outcome.error().cause != Cause::truncated) return outcome.error().cause;
    if (!route_.sending && convertor_) convertor_->convert(room_for(ended_));
  }
  const std::size_t segments = (length_ + segment_length - 1) / segment_length;
  if (ended_ == segments)
    return route_.sending || length_ <= bytes_.size() ? Cause::none : Cause::truncated;
  while (in_flight_.size() < std::min(segments_in_flight, segments - ended_)) {
    const Cause refusal = post_next();
    if (refusal == Cause::try_again) break;
    if (refusal != Cause::none) return refusal;
  }
  return std::nullopt;
}

Cause Stream::post_next() {
  const std::size_t segment = ended_ + in_flight_.size();
  const Tag tag{route_.name};
  const std::span<std::byte> bytes = route_.sending ? pack(segment) : room_for(segment);
  Request request = route_.sending
                        ? route_.world.send(route_.peer, tag, {bytes.data(), bytes.size()})
                        : route_.world.receive(route_.peer, tag, bytes);
  if (request.refused()) return request.wait().error().cause;
  request.announce(route_.cookie);
  in_flight_.push_back(std::move(request));
  return Cause::none;
}

std::span<std::byte> Stream::pack(std::size_t segment) {
  const std::span<std::byte> slot =
      bytes_.subspan(segment % segments_in_flight * slot_length, slot_length);
  const std::size_t length = std::min(segment_length, length_ - segment * segment_length);
  if (segment == packed_) {
    std::ranges::copy(surplus_, slot.begin());
    const std::size_t filled = surplus_.size() + convertor_->convert(slot.subspan(surplus_.size()));
    surplus_ = slot.first(filled).subspan(length);
    ++packed_;
  }
  return slot.first(length);
}

/// A copy has the length of the whole receive, but only its start is ever touched.
std::span<std::byte> Stream::room_for(std::size_t segment) const {
  const std::size_t start = segment * segment_length;
  const std::size_t end = std::min({start + segment_length, length_, bytes_.size()});
  if (end <= start) return {};
  return bytes_.subspan(convertor_ ? segment % segments_in_flight * segment_length : start,
                        end - start);
}

}  // namespace orrery::mpi::pml
